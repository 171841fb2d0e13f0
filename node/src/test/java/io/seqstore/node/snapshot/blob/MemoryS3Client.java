package io.seqstore.node.snapshot.blob;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.TreeMap;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** One bucket with a manual clock and short pages. Like MinIO of January 2025, it accepts If-Match for an absent object. Not thread-safe. */
final class MemoryS3Client implements S3Client {
    private static final int PAGE_SIZE = 3;

    private record StoredObject(byte[] content, String entityTag, Instant modificationTime) {}

    private final TreeMap<String, StoredObject> objects = new TreeMap<>();
    private Instant now = Instant.EPOCH;
    private int writeCount;

    static AwsServiceException createError(int status, String errorCode) {
        return S3Exception.builder()
                .statusCode(status)
                .awsErrorDetails(AwsErrorDetails.builder().errorCode(errorCode).build())
                .build();
    }

    void advanceClock(Duration duration) {
        now = now.plus(duration);
    }

    List<String> listKeys() {
        return List.copyOf(objects.keySet());
    }

    @Override
    public PutObjectResponse putObject(PutObjectRequest request, RequestBody body) {
        StoredObject current = objects.get(request.key());
        if (current != null
                && (request.ifNoneMatch() != null
                        || (request.ifMatch() != null && !request.ifMatch().equals(current.entityTag)))) {
            throw createError(412, "PreconditionFailed");
        }
        String entityTag = Integer.toString(++writeCount);
        try {
            objects.put(
                    request.key(),
                    new StoredObject(body.contentStreamProvider().newStream().readAllBytes(), entityTag, now));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return PutObjectResponse.builder().eTag(entityTag).build();
    }

    @Override
    public ResponseBytes<GetObjectResponse> getObjectAsBytes(GetObjectRequest request) {
        StoredObject object = getStoredObject(request.key());
        GetObjectResponse.Builder response = GetObjectResponse.builder()
                .eTag(object.entityTag)
                .lastModified(object.modificationTime)
                .contentLength((long) object.content.length);
        response.sdkHttpResponse(SdkHttpResponse.builder()
                .putHeader("Date", DateTimeFormatter.RFC_1123_DATE_TIME.format(now.atOffset(ZoneOffset.UTC)))
                .build());
        return ResponseBytes.fromByteArray(response.build(), object.content);
    }

    @Override
    public HeadObjectResponse headObject(HeadObjectRequest request) {
        return HeadObjectResponse.builder()
                .contentLength((long) getStoredObject(request.key()).content.length)
                .build();
    }

    @Override
    public ListObjectsV2Response listObjectsV2(ListObjectsV2Request request) {
        String prefix = request.prefix();
        List<S3Object> remaining =
                objects
                        .tailMap(request.continuationToken() == null ? prefix : request.continuationToken())
                        .entrySet()
                        .stream()
                        .filter(entry -> entry.getKey().startsWith(prefix)
                                && entry.getKey().indexOf('/', prefix.length()) < 0)
                        .map(entry -> S3Object.builder()
                                .key(entry.getKey())
                                .size((long) entry.getValue().content.length)
                                .build())
                        .toList();
        boolean isTruncated = remaining.size() > PAGE_SIZE;
        return ListObjectsV2Response.builder()
                .contents(isTruncated ? remaining.subList(0, PAGE_SIZE) : remaining)
                .isTruncated(isTruncated)
                .nextContinuationToken(isTruncated ? remaining.get(PAGE_SIZE).key() : null)
                .build();
    }

    @Override
    public DeleteObjectsResponse deleteObjects(DeleteObjectsRequest request) {
        request.delete().objects().forEach(object -> objects.remove(object.key()));
        return DeleteObjectsResponse.builder().build();
    }

    private StoredObject getStoredObject(String key) {
        StoredObject object = objects.get(key);
        if (object == null) {
            throw NoSuchKeyException.builder().build();
        }
        return object;
    }

    @Override
    public String serviceName() {
        return SERVICE_NAME;
    }

    @Override
    public void close() {}
}
