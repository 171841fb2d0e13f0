package io.seqstore.tests.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.cli.cluster.PortReservation;
import io.seqstore.tests.Polling;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.harness.TestTools;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A MinIO process on the loopback interface, with one bucket. */
public final class S3Server implements AutoCloseable {
    public static final String BUCKET = "backups";

    private static final int TOMBSTONE_BYTES = 53;
    private static final String ACCESS_KEY = "test-access-key";
    static final String SECRET_KEY = "test-secret-key";

    private final PortReservation ports = PortReservation.reserve(2);
    private final String url = "http://127.0.0.1:" + ports.getBasePort();
    private final ProcessBuilder builder;
    private Process process;
    private final S3Client client;

    public S3Server(Path directory) throws IOException {
        builder = new ProcessBuilder(
                        TestTools.getPath("minio/bin/minio").toString(),
                        "server",
                        "--address=127.0.0.1:" + ports.getBasePort(),
                        "--console-address=127.0.0.1:" + (ports.getBasePort() + 1),
                        "--certs-dir=" + directory.resolve("certs"),
                        directory.resolve("data").toString())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        directory.resolve("minio.log").toFile()));
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_UPDATE",
                        "off",
                        "MINIO_BROWSER",
                        "off"));
        startProcess();
        client = S3Client.builder()
                .endpointOverride(URI.create(url))
                .region(Region.US_EAST_1)
                .forcePathStyle(true)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)))
                .build();

        client.createBucket(request -> request.bucket(BUCKET));
    }

    public void startProcess() throws IOException {
        process = builder.start();
        Polling.retryUntilSuccess(
                "MinIO takes writes",
                () -> new JsonClient(url).get("/minio/health/cluster").requireSuccess());
    }

    public void killProcess() {
        process.destroyForcibly().onExit().join();
    }

    /** @param signal such as STOP or CONT */
    public void sendSignal(String signal) throws IOException, InterruptedException {
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                        .start()
                        .waitFor())
                .isZero();
    }

    public TestCluster.Builder createClusterBuilder(int nodeCount) {
        return createBuilderForAnyRelease(nodeCount)
                .withSetting("s3.client.default.endpoint", url)
                .withSetting("s3.client.default.region", Region.US_EAST_1.id())
                .withSetting("s3.client.default.path_style_access", "true");
    }

    /** Configures the SDK by system properties only, because release 0.3.0 refuses the node settings. */
    TestCluster.Builder createBuilderForAnyRelease(int nodeCount) {
        return TestCluster.builder(nodeCount)
                .withJvmOption("-Daws.endpointUrl=" + url)
                .withJvmOption("-Daws.region=" + Region.US_EAST_1.id())
                .withJvmOption("-Daws.accessKeyId=" + ACCESS_KEY)
                .withJvmOption("-Daws.secretAccessKey=" + SECRET_KEY)
                .withJvmOption("-Daws.disableEc2Metadata=true");
    }

    public List<S3Object> listObjects(String prefix) {
        return client.listObjectsV2(request -> request.bucket(BUCKET).prefix(prefix))
                .contents();
    }

    /** A tombstone replaces the description of a deleted snapshot, and has only a fixed text and a random id. */
    public List<S3Object> listObjectsWithoutTombstones(String prefix) {
        return listObjects(prefix).stream()
                .filter(object -> !object.key().endsWith(".snapshot") || object.size() != TOMBSTONE_BYTES)
                .toList();
    }

    void replaceObject(String key, byte[] content) {
        client.putObject(request -> request.bucket(BUCKET).key(key), RequestBody.fromBytes(content));
    }

    byte[] readObject(String key) {
        return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key))
                .asByteArray();
    }

    @Override
    public void close() throws IOException {
        client.close();
        killProcess();
        ports.close();
    }
}
