package io.seqstore.node.snapshot.blob;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;

/** Writes an object of unknown size, in parts if it is large. Closing it before {@link #complete} discards it. Not thread-safe. */
final class S3Upload extends OutputStream {
    /** S3 takes 10,000 parts of at least 5 MiB. They grow by this size after each 1,000, which allows about 280 GB. */
    private static final int FIRST_PART_BYTES = 5 << 20;

    private final S3BlobStore store;
    private final S3Client client;
    private final String bucket;
    private final String key;
    private final String objectKey;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();
    private @Nullable String uploadId;
    private long sizeBytes;

    S3Upload(S3BlobStore store, String key) {
        this.store = store;
        this.key = key;
        client = store.client();
        bucket = store.location().bucket();
        objectKey = store.location().resolveKey(key);
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        if (buffer.size() >= FIRST_PART_BYTES * (1 + parts.size() / 1000)) {
            uploadPart();
        }
        buffer.write(bytes, offset, length);
        sizeBytes += length;
    }

    void complete() throws IOException {
        if (uploadId == null) {
            RequestBody body = takeBody();
            store.sendRequest(
                    objectKey,
                    () -> client.putObject(request -> request.bucket(bucket).key(objectKey), body));
            return;
        }
        uploadPart();
        try {
            store.sendRequest(
                    objectKey,
                    () -> client.completeMultipartUpload(request -> request.bucket(bucket)
                            .key(objectKey)
                            .uploadId(uploadId)
                            .multipartUpload(upload -> upload.parts(parts))));
        } catch (IOException failure) {
            // The client repeats a request whose response was lost, and the upload has ended by then.
            if (!S3BlobStore.hasErrorCode(failure.getCause(), "NoSuchUpload") || store.findSize(key) != sizeBytes) {
                throw failure;
            }
        }
        uploadId = null;
    }

    @Override
    public void close() throws IOException {
        if (uploadId != null) {
            store.sendRequest(
                    objectKey,
                    () -> client.abortMultipartUpload(
                            request -> request.bucket(bucket).key(objectKey).uploadId(uploadId)));
        }
    }

    private void uploadPart() throws IOException {
        if (uploadId == null) {
            uploadId = store.sendRequest(
                            objectKey,
                            () -> client.createMultipartUpload(
                                    request -> request.bucket(bucket).key(objectKey)))
                    .uploadId();
        }
        int partNumber = parts.size() + 1;
        RequestBody body = takeBody();
        String entityTag = store.sendRequest(
                        objectKey,
                        () -> client.uploadPart(
                                request -> request.bucket(bucket)
                                        .key(objectKey)
                                        .uploadId(uploadId)
                                        .partNumber(partNumber),
                                body))
                .eTag();
        parts.add(CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build());
    }

    private RequestBody takeBody() {
        RequestBody body = RequestBody.fromBytes(buffer.toByteArray());
        buffer.reset();
        return body;
    }
}
