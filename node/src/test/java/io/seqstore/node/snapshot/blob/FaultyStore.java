package io.seqstore.node.snapshot.blob;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.lucene.util.IOFunction;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** A real {@link BlobStore} with one fault at a chosen step. In a bucket, the steps are S3 requests, so they include those of its locks. */
public final class FaultyStore {
    public enum Kind {
        DIRECTORY,
        BUCKET
    }

    public enum Fault {
        FAILURE,
        /** The call takes effect, and then fails. */
        LOST_RESPONSE,
        /** Status 403, or its equivalent. */
        DENIAL,
        /** Status 404, or an empty listing. */
        FALSE_ABSENCE,
        /** A well-formed listing lacks one name. Each listed name is a step. */
        OMITTED_NAME,
        /** An S3 response with status 200 ends within its headers. */
        TRUNCATED_RESPONSE,
        /** Before or after a call, the locks of a bucket expire, and other nodes work. */
        PAUSE
    }

    private static final Set<String> LOCAL_METHOD_NAMES = Set.of("getLocation", "hasConditionalWrites");

    private final Path root;
    private final MemoryS3Client bucket = new MemoryS3Client();
    private final BlobStore store;
    private final Thread owner = Thread.currentThread();
    private Fault pendingFault;
    private int remainingStepCount;
    private Runnable concurrentWork;
    private boolean isReadOnly;
    private Predicate<String> isKeyListed = _ -> true;

    public FaultyStore(Kind kind, Path root) {
        this.root = root;
        store = kind == Kind.DIRECTORY
                ? createProxy(BlobStore.class, this::callDirectory)
                : new S3BlobStore(createProxy(S3Client.class, this::callBucket), new S3Location("bucket", ""));
    }

    public BlobStore getStore() {
        return store;
    }

    public void scheduleFault(Fault fault, int step, Runnable workDuringPause) {
        pendingFault = fault;
        remainingStepCount = step;
        concurrentWork = workDuringPause;
    }

    /** Returns whether the scheduled fault has not occurred. */
    public boolean cancelFault() {
        boolean wasPending = pendingFault != null;
        pendingFault = null;
        return wasPending;
    }

    /** Applies to a bucket. */
    public void setReadOnly(boolean isReadOnly) {
        this.isReadOnly = isReadOnly;
    }

    /** Applies to every later listing of a bucket. */
    public void filterListings(Predicate<String> isKeyListed) {
        this.isKeyListed = isKeyListed;
    }

    public void expireLocks() {
        bucket.advanceClock(Duration.ofMinutes(1));
    }

    /** Returns the last part of each key. */
    public List<String> listFiles() {
        try (Stream<Path> paths = Files.isDirectory(root) ? Files.walk(root) : Stream.empty()) {
            return Stream.concat(
                            paths.filter(Files::isRegularFile),
                            bucket.listKeys().stream().map(Path::of))
                    .map(path -> path.getFileName().toString())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Object callDirectory(Object proxy, Method method, Object[] arguments) throws Throwable {
        BlobStore directory = new DirectoryBlobStore(root);
        if (method.isDefault()) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
        }
        if (LOCAL_METHOD_NAMES.contains(method.getName())) {
            return invokeMethod(directory, method, arguments);
        }
        pauseIfDue();
        if (isDue(Fault.FAILURE)) {
            throw new IOException("injected failure");
        }
        if (isDue(Fault.DENIAL)) {
            throw new AccessDeniedException("injected denial");
        }
        if (isDue(Fault.FALSE_ABSENCE)) {
            return switch (method.getName()) {
                case "findSize" -> -1L;
                case "hasDirectory" -> false;
                case "listNames" -> List.of();
                case "listSizes" -> new TreeMap<>();
                case "updateBlob" -> {
                    @SuppressWarnings("unchecked")
                    var updater = (IOFunction<byte[], byte[]>) arguments[1];
                    directory.updateBlob((String) arguments[0], _ -> updater.apply(null));
                    yield null;
                }
                default -> throw new NoSuchFileException("injected absence");
            };
        }
        Object result = invokeMethod(directory, method, arguments);
        // A file lock has no response that could be lost.
        if (!(result instanceof AutoCloseable) && isDue(Fault.LOST_RESPONSE)) {
            throw new IOException("injected loss of a response");
        }
        pauseIfDue();
        if (result instanceof SortedMap<?, ?> sizes) {
            sizes.keySet().removeIf(_ -> isDue(Fault.OMITTED_NAME));
        }
        return result instanceof List<?> names ? omitNameIfDue(names) : result;
    }

    private Object callBucket(Object proxy, Method method, Object[] arguments) throws Throwable {
        Object request = arguments == null ? null : arguments[0];
        boolean isRead = request instanceof GetObjectRequest
                || request instanceof HeadObjectRequest
                || (request instanceof ListObjectsV2Request && method.getName().equals("listObjectsV2"));
        if (!isRead && !(request instanceof PutObjectRequest) && !(request instanceof DeleteObjectsRequest)) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
        }
        if (!Thread.currentThread().equals(owner)) {
            throw SdkClientException.create("the periodic renewal of a lock would make the steps depend on time");
        }
        pauseIfDue();
        if (isDue(Fault.FAILURE)) {
            throw MemoryS3Client.createError(503, "SlowDown");
        }
        if (isDue(Fault.DENIAL) || (isReadOnly && !isRead)) {
            throw MemoryS3Client.createError(403, "AccessDenied");
        }
        if (isDue(Fault.FALSE_ABSENCE)) {
            if (request instanceof ListObjectsV2Request) {
                return ListObjectsV2Response.builder().isTruncated(false).build();
            }
            throw NoSuchKeyException.builder().build();
        }
        if (isRead && isDue(Fault.TRUNCATED_RESPONSE)) {
            return switch (request) {
                case GetObjectRequest _ ->
                    ResponseBytes.fromByteArray(GetObjectResponse.builder().build(), new byte[0]);
                case HeadObjectRequest _ -> HeadObjectResponse.builder().build();
                default -> ListObjectsV2Response.builder().build();
            };
        }
        Object result = invokeMethod(bucket, method, arguments);
        if (isDue(Fault.LOST_RESPONSE)) {
            throw SdkClientException.create("injected loss of a response");
        }
        pauseIfDue();
        return result instanceof ListObjectsV2Response page
                ? page.toBuilder()
                        .contents(omitNameIfDue(page.contents()).stream()
                                .filter(object -> isKeyListed.test(object.key()))
                                .toList())
                        .build()
                : result;
    }

    private <T> List<T> omitNameIfDue(List<T> names) {
        return names.stream().filter(_ -> !isDue(Fault.OMITTED_NAME)).toList();
    }

    private void pauseIfDue() {
        if (isDue(Fault.PAUSE)) {
            expireLocks();
            concurrentWork.run();
        }
    }

    private boolean isDue(Fault fault) {
        return pendingFault == fault && remainingStepCount-- == 0 && cancelFault();
    }

    private static Object invokeMethod(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(FaultyStore.class.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
