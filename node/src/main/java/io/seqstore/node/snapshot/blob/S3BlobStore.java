package io.seqstore.node.snapshot.blob;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A path in an S3 bucket. The server must support conditional writes. */
record S3BlobStore(S3Client client, S3Location location) implements BlobStore {
    private static final String LOCK_KEY = "lock";
    private static final int MAX_DELETED_KEY_COUNT = 1000;

    /** @param age by the clock of the server */
    record SmallObject(byte[] content, String entityTag, Duration age) {}

    /** Runs a request for {@code key}, and reports its failure as an I/O error. */
    <T> T sendRequest(String key, Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (NoSuchKeyException _) {
            throw new NoSuchFileException(location + "/" + key);
        } catch (SdkException | UncheckedIOException e) {
            // Unknown and expired credentials also get 403, and say nothing about permissions.
            if (hasErrorCode(e, "AccessDenied")) {
                throw new AccessDeniedException(location + "/" + key, null, e.getMessage());
            }
            throw new IOException("a request for [" + key + "] in " + location + " failed: " + e.getMessage(), e);
        }
    }

    static boolean hasErrorCode(@Nullable Throwable failure, String errorCode) {
        return failure instanceof S3Exception refusal
                && refusal.awsErrorDetails() != null
                && errorCode.equals(refusal.awsErrorDetails().errorCode());
    }

    @Override
    public String getLocation() {
        return location.toString();
    }

    /** S3 has no directories, so this only checks that the bucket answers. */
    @Override
    public boolean hasDirectory(String directory) throws IOException {
        sendRequest(
                directory,
                () -> client.listObjectsV2(request -> request.bucket(location.bucket())
                        .prefix(location.resolveKey(directory + "/"))
                        .maxKeys(1)));
        return true;
    }

    @Override
    public void createDirectory(String directory) {}

    @Override
    public void deleteDirectory(String directory) {}

    @Override
    public List<String> listNames(String directory) throws IOException {
        return List.copyOf(listSizes(directory, "").keySet());
    }

    @Override
    public SortedMap<String, Long> listSizes(String directory, String suffix) throws IOException {
        String prefix = location.resolveKey(directory + "/");
        return sendRequest(directory, () -> {
            SortedMap<String, Long> sizes = new TreeMap<>();
            for (ListObjectsV2Response page : client.listObjectsV2Paginator(
                    request -> request.bucket(location.bucket()).prefix(prefix).delimiter("/"))) {
                requireComplete(isComplete(page));
                page.contents().stream()
                        .filter(object -> object.key().endsWith(suffix))
                        .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size()));
            }
            return sizes;
        });
    }

    private static boolean isComplete(ListObjectsV2Response page) {
        return page.isTruncated() != null
                && (!page.isTruncated()
                        || !Objects.toString(page.nextContinuationToken(), "").isEmpty())
                && Objects.requireNonNullElse(page.keyCount(), 0)
                        <= page.contents().size() + page.commonPrefixes().size();
    }

    /** The client takes a response with status 200 that ends within its headers for one with an empty body. */
    private static void requireComplete(boolean isComplete) {
        if (!isComplete) {
            throw SdkClientException.create("the response is incomplete");
        }
    }

    @Override
    public long findSize(String key) throws IOException {
        try {
            return sendRequest(key, () -> {
                Long sizeBytes = client.headObject(
                                request -> request.bucket(location.bucket()).key(location.resolveKey(key)))
                        .contentLength();
                requireComplete(sizeBytes != null);
                return sizeBytes;
            });
        } catch (NoSuchFileException _) {
            return -1;
        }
    }

    @Override
    public byte[] readBlob(String key) throws IOException {
        return fetchObject(key, null).asByteArrayUnsafe();
    }

    @Override
    public byte[] readRange(String key, long offset, int length) throws IOException {
        try {
            ResponseBytes<GetObjectResponse> bytes = fetchObject(key, "bytes=" + offset + "-" + (offset + length - 1));
            if (bytes.response().contentRange() == null && (offset > 0 || bytes.asByteArrayUnsafe().length > length)) {
                throw new IOException("the server of " + location + " ignores the Range header");
            }
            return bytes.asByteArrayUnsafe();
        } catch (IOException failure) {
            if (failure.getCause() instanceof S3Exception refusal && refusal.statusCode() == 416) {
                return new byte[0];
            }
            throw failure;
        }
    }

    @Override
    public void createBlob(String key, IOConsumer<OutputStream> contentWriter) throws IOException {
        try (S3Upload upload = new S3Upload(this, key)) {
            contentWriter.accept(upload);
            upload.complete();
        }
    }

    @Override
    public boolean hasConditionalWrites() {
        return true;
    }

    @Override
    public void updateBlob(String key, IOFunction<byte @Nullable [], byte[]> updater) throws IOException {
        SmallObject current = findObject(key);
        byte[] content = updater.apply(current == null ? null : current.content);
        if (replaceObject(key, current == null ? null : current.entityTag, content) == null) {
            throw new IOException("another process changed [" + key + "] in " + location);
        }
    }

    @Override
    public void deleteBlobs(String directory, List<String> names) throws IOException {
        for (List<ObjectIdentifier> objects : names.stream()
                .map(name -> ObjectIdentifier.builder()
                        .key(location.resolveKey(directory + "/" + name))
                        .build())
                .gather(Gatherers.windowFixed(MAX_DELETED_KEY_COUNT))
                .toList()) {
            List<S3Error> errors = sendRequest(
                            directory,
                            () -> client.deleteObjects(request ->
                                    request.bucket(location.bucket()).delete(delete -> delete.objects(objects))))
                    .errors();
            if (!errors.isEmpty()) {
                throw new IOException(
                        errors.size() + " objects in " + location + " were not deleted: " + errors.getFirst());
            }
        }
    }

    @Override
    public @Nullable Lock tryLock() throws IOException {
        return S3Lock.tryAcquire(this, LOCK_KEY);
    }

    @Override
    public boolean isLockedByThisProcess() {
        return false;
    }

    @Override
    public void createSharedLock(String key) {}

    /**
     * Each reader holds a lock of its own below {@code key}, unless its access is read-only. The exclusive lock only checks
     * that none is held, so it does not keep out a later reader.
     */
    @Override
    public @Nullable Closeable tryLockKey(String key, boolean isShared) throws IOException {
        if (isShared) {
            return acquireReaderLock(key);
        }
        List<String> endedNames = new ArrayList<>();
        for (String name : listNamesTwice(key)) {
            SmallObject lockObject = findObject(key + "/" + name);
            // A listed lock is absent only after a concurrent deletion, or a false answer.
            if (lockObject == null || S3Lock.isHeld(lockObject)) {
                return null;
            }
            endedNames.add(name);
        }
        deleteBlobs(key, endedNames);
        return () -> {};
    }

    /** Access counts as read-only after two denials. */
    private Closeable acquireReaderLock(String directory) throws IOException {
        for (int count = 0; count < 2; count++) {
            try {
                S3Lock lock = S3Lock.tryAcquire(this, directory + "/" + UUID.randomUUID());
                if (lock == null) {
                    throw new IOException("the server of " + location + " refused a new lock in [" + directory + "]");
                }
                return lock;
            } catch (AccessDeniedException _) {
                // Credentials and permissions can be changing.
            }
        }
        return () -> {};
    }

    @Nullable
    SmallObject findObject(String key) throws IOException {
        try {
            ResponseBytes<GetObjectResponse> bytes = fetchObject(key, null);
            GetObjectResponse response = bytes.response();
            Instant serverTime = response.sdkHttpResponse()
                    .firstMatchingHeader("Date")
                    .map(date -> DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from))
                    .orElseGet(Instant::now);
            return new SmallObject(
                    bytes.asByteArrayUnsafe(), response.eTag(), Duration.between(response.lastModified(), serverTime));
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /**
     * Writes {@code content}, which no other writer may write, and returns its entity tag. Returns null if the object does
     * not have {@code expectedTag}, which is null for an absent one.
     */
    @Nullable
    String replaceObject(String key, @Nullable String expectedTag, byte[] content) throws IOException {
        PutObjectRequest request = PutObjectRequest.builder()
                .bucket(location.bucket())
                .key(location.resolveKey(key))
                .ifMatch(expectedTag)
                .ifNoneMatch(expectedTag == null ? "*" : null)
                .build();
        try {
            return sendRequest(key, () -> client.putObject(request, RequestBody.fromBytes(content)))
                    .eTag();
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException e) {
            if (!(e.getCause() instanceof S3Exception refusal
                    && (refusal.statusCode() == 412 || refusal.statusCode() == 409))) {
                throw e;
            }
            // The client repeats a request whose response was lost, and the repetition conflicts with it.
            SmallObject actual = findObject(key);
            if (actual != null && Arrays.equals(actual.content, content)) {
                return actual.entityTag;
            }
            if (refusal.statusCode() == 409 && Objects.equals(actual == null ? null : actual.entityTag, expectedTag)) {
                // The condition still holds, so the holder of a lock has not lost it.
                throw e;
            }
            return null;
        }
    }

    private ResponseBytes<GetObjectResponse> fetchObject(String key, @Nullable String range) throws IOException {
        return sendRequest(key, () -> {
            ResponseBytes<GetObjectResponse> bytes =
                    client.getObjectAsBytes(request -> request.bucket(location.bucket())
                            .key(location.resolveKey(key))
                            .range(range));
            requireComplete(bytes.asByteArrayUnsafe().length > 0
                    || Objects.equals(bytes.response().contentLength(), 0L));
            return bytes;
        });
    }
}
