package io.seqstore.node.snapshot.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.util.IOConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

class S3BlobStoreTest {
    @Test
    void truncatedResponseIsAnError(@TempDir Path directory) throws IOException {
        FaultyStore faults = new FaultyStore(FaultyStore.Kind.BUCKET, directory);
        BlobStore store = faults.getStore();
        for (String name : List.of("a", "b", "c", "d")) {
            store.createBlob("blobs/" + name, output -> output.write(1));
        }
        for (IOConsumer<String> read : List.<IOConsumer<String>>of(store::readBlob, store::findSize)) {
            faults.scheduleFault(FaultyStore.Fault.TRUNCATED_RESPONSE, 0, null);
            assertThatThrownBy(() -> read.accept("blobs/a")).isExactlyInstanceOf(IOException.class);
        }
        for (int page = 0; page < 2; page++) {
            faults.scheduleFault(FaultyStore.Fault.TRUNCATED_RESPONSE, page, null);
            assertThatThrownBy(() -> store.listNames("blobs")).hasMessageContaining("incomplete");
        }
        assertThat(store.listNames("blobs")).containsExactly("a", "b", "c", "d");
    }

    @Test
    void onlyADenialOfPermissionMeansReadOnly() throws IOException {
        assertThat(createRefusingStore(403, "AccessDenied").tryCreateEmptyBlob("pin"))
                .isFalse();
        assertThatThrownBy(() -> createRefusingStore(403, "InvalidAccessKeyId").tryCreateEmptyBlob("pin"))
                .isExactlyInstanceOf(IOException.class);
        assertThatThrownBy(() -> createRefusingStore(403, "ExpiredToken").tryLockKey("lock", /* isShared= */ true))
                .isExactlyInstanceOf(IOException.class);
    }

    @Test
    void conflictOfConditionalWritesIsNoFailedCondition() throws IOException {
        assertThat(createRefusingStore(412, "PreconditionFailed").replaceObject("lock", null, new byte[1]))
                .isNull();
        assertThatThrownBy(() ->
                        createRefusingStore(409, "ConditionalRequestConflict").replaceObject("lock", null, new byte[1]))
                .isInstanceOf(IOException.class);
    }

    /** Returns an empty store that answers each write with the error. */
    private static S3BlobStore createRefusingStore(int status, String errorCode) {
        InvocationHandler handler = (_, method, _) -> {
            throw method.getName().equals("putObject")
                    ? MemoryS3Client.createError(status, errorCode)
                    : NoSuchKeyException.builder().build();
        };
        return new S3BlobStore(
                (S3Client) Proxy.newProxyInstance(
                        S3Client.class.getClassLoader(), new Class<?>[] {S3Client.class}, handler),
                new S3Location("bucket", ""));
    }
}
