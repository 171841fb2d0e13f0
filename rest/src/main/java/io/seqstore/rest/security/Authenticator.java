package io.seqstore.rest.security;

import static io.seqstore.rest.security.Caller.createUnauthorizedError;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.node.catalog.transaction.MetadataAccess;
import io.seqstore.node.write.WriteService;
import io.seqstore.rest.http.Authorizer;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RequestFilter;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/** Checks Basic and API key credentials against the node's current metadata. */
final class Authenticator implements RequestFilter {
    private static final int MAX_QUEUED_PASSWORD_CHECKS = 32;
    private static final int MAX_CACHED_PASSWORD_CHECKS = 10_000;

    /** It includes the stored hash, so a change of the password invalidates it. */
    private record PasswordCheck(String storedHash, String presentedHash) {}

    private final Supplier<String> adminHash;
    private final MetadataAccess metadataAccess;
    private final Revocations revocations;
    private final String cacheSalt = Secrets.generateSecret();
    private final AsyncCache<PasswordCheck, Boolean> passwordChecks =
            Caffeine.newBuilder().maximumSize(MAX_CACHED_PASSWORD_CHECKS).buildAsync();

    /** One thread, so that wrong passwords cannot take more than one core. */
    private final Executor passwordExecutor = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_PASSWORD_CHECKS),
            Thread.ofPlatform().name("password-check").daemon().factory(),
            (task, executor) -> {
                throw StoreException.ofOverload(
                        "more than " + MAX_QUEUED_PASSWORD_CHECKS + " password checks are waiting");
            });

    Authenticator(Supplier<String> adminHash, MetadataAccess metadataAccess, Revocations revocations) {
        this.revocations = revocations;
        this.adminHash = adminHash;
        this.metadataAccess = metadataAccess;
    }

    @Override
    public CompletableFuture<Authorizer> authenticate(RestRequest request, Privilege privilege) {
        return privilege == Privilege.ANONYMOUS
                ? CompletableFuture.completedFuture(Caller.ANONYMOUS)
                : authorizeCaller(request, privilege);
    }

    private CompletableFuture<Authorizer> authorizeCaller(RestRequest request, Privilege privilege) {
        String header = request.getHeader("authorization");
        if (header == null) {
            throw createUnauthorizedError("missing authentication credentials");
        }
        String[] schemeAndToken = header.split(" ", 2);
        String[] nameAndSecret;
        try {
            nameAndSecret = new String(
                            Base64.getDecoder().decode(schemeAndToken[schemeAndToken.length - 1].strip()), UTF_8)
                    .split(":", 2);
        } catch (IllegalArgumentException e) {
            throw createUnauthorizedError("the credential in the Authorization header is not valid Base64");
        }
        if (nameAndSecret.length == 2 && schemeAndToken[0].equalsIgnoreCase("Basic")) {
            return nameAndSecret[0].equals(SecurityDirectory.ADMIN_USER_NAME)
                    ? CompletableFuture.completedFuture(authenticateAdmin(nameAndSecret[1]))
                    : checkStoredCredential(
                            request,
                            privilege,
                            metadata -> authenticateUser(metadata, nameAndSecret[0], nameAndSecret[1]));
        }
        if (nameAndSecret.length == 2 && schemeAndToken[0].equalsIgnoreCase("ApiKey")) {
            return checkStoredCredential(
                    request,
                    privilege,
                    metadata -> CompletableFuture.completedFuture(
                            authenticateApiKey(metadata, nameAndSecret[0], nameAndSecret[1])));
        }
        throw createUnauthorizedError(
                "the Authorization header must be [Basic base64(name:password)] or [ApiKey base64(id:api_key)]");
    }

    /** The local metadata may lack a new credential or role, so only confirmed metadata refuses one. Without it, the status is 503. */
    private CompletableFuture<Authorizer> checkStoredCredential(
            RestRequest request,
            Privilege privilege,
            Function<ClusterMetadata, CompletableFuture<Caller>> authentication) {
        Function<ClusterMetadata, CompletableFuture<Authorizer>> authorization =
                metadata -> authentication.apply(metadata).thenApply(caller -> {
                    revocations.requireCurrent(metadata, caller.listEntryKeys(metadata));
                    return caller.authorizeRoute(privilege);
                });
        CompletableFuture<?> lease = applyWriteTimeout(request, privilege, revocations.confirmLease());
        return lease.thenComposeAsync(
                        _ -> authorization.apply(getMetadata()),
                        lease.isDone() ? Runnable::run : request.getEventLoop())
                .exceptionallyCompose(
                        failure -> StoreException.from(failure).getType().equals(Caller.ERROR_TYPE)
                                ? applyWriteTimeout(request, privilege, metadataAccess.fetchConfirmedMetadata())
                                        .thenComposeAsync(authorization, request.getEventLoop())
                                : CompletableFuture.failedFuture(failure));
    }

    /** The parameter {@code timeout} of a document write bounds the whole request, so a wait for other nodes counts toward it. */
    private static <T> CompletableFuture<T> applyWriteTimeout(
            RestRequest request, Privilege privilege, CompletableFuture<T> confirmation) {
        if (confirmation.isDone() || privilege != Privilege.WRITE || request.getParameter("timeout") == null) {
            return confirmation;
        }
        long startNanos = System.nanoTime();
        long timeoutMillis =
                Math.max(request.getRemainingTimeout(Duration.ZERO).toMillis(), WriteService.MIN_TIMEOUT_MILLIS);
        // Other requests share the confirmation.
        return confirmation
                .copy()
                .orTimeout(timeoutMillis, TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> request.addWaitTime(Duration.ofNanos(System.nanoTime() - startNanos)))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        failure.getCause() instanceof TimeoutException
                                ? new StoreException(
                                        503,
                                        "master_not_discovered_exception",
                                        "this node cannot check the credential within the [timeout] of the request, because other nodes do not answer")
                                : failure));
    }

    private Caller authenticateAdmin(String password) {
        if (!Secrets.matchesSecret(password, adminHash.get())) {
            throw createUserError(SecurityDirectory.ADMIN_USER_NAME);
        }
        return new Caller(
                SecurityDirectory.ADMIN_USER_NAME,
                Map.of(SecurityRole.SUPERUSER_NAME, SecurityRole.SUPERUSER),
                null,
                null,
                null);
    }

    private static StoreException createUserError(String name) {
        return createUnauthorizedError("unable to authenticate user [" + name + "]");
    }

    private CompletableFuture<Caller> authenticateUser(ClusterMetadata metadata, String name, String password) {
        SecurityEntries.User user = SecurityEntries.USERS.findValue(metadata, name);
        String storedHash = user == null ? Secrets.UNMATCHABLE_PASSWORD_HASH : user.passwordHash();
        return passwordChecks
                .get(
                        new PasswordCheck(storedHash, Secrets.hashSecret(cacheSalt + name + ":" + password)),
                        (check, executor) -> CompletableFuture.supplyAsync(
                                () -> Secrets.matchesPassword(password, storedHash), passwordExecutor))
                .thenApply(matches -> {
                    if (user == null || !matches) {
                        throw createUserError(name);
                    }

                    return Caller.ofUser(metadata, name, user);
                });
    }

    private Caller authenticateApiKey(ClusterMetadata metadata, String id, String secret) {
        SecurityEntries.ApiKey key = SecurityEntries.API_KEYS.findValue(metadata, id);
        if (key == null || !Secrets.matchesSecret(secret, key.secretHash())) {
            throw createUnauthorizedError("unable to authenticate API key [" + id + "]");
        }

        return Caller.ofApiKey(metadata, id, key);
    }

    /** Clients retry a 503, whereas some discard their data after a 401. */
    private ClusterMetadata getMetadata() {
        ClusterMetadata metadata = metadataAccess.getMetadata();
        if (metadata.getVersion() == 0) {
            throw new StoreException(
                    503,
                    "master_not_discovered_exception",
                    "credentials cannot be checked before the node has joined its cluster");
        }
        return metadata;
    }
}
