package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;

import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.SecuredNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of revocations, and of the isolation of tenants. */
class KnownAccessBugsIT {
    /** The limit is 1/24 of the heap. */
    @Test
    void leavesMetadataBytesForOthers(@TempDir Path directory) throws Exception {
        try (SecuredNode node = SecuredNode.start(TestCluster.builder(1).withHeap("256m"), directory)) {
            RestChecker first = node.createTenant("first", "first-*", "'create_index'");
            RestChecker second = node.createTenant("second", "logs-second-*", "'write'");
            second.checkStatus("POST /logs-second-eu/_doc {}", 201);
            int indexCount = 0;
            int valueLength = 1 << 19;
            while (valueLength > 0) {
                String creation = "PUT /first-%d {'settings':{'codec.filler':'%s'}}"
                        .formatted(indexCount++, "x".repeat(valueLength));
                if (!first.exchangeRequest(creation).isSuccessful()) {
                    valueLength /= 4;
                }
            }
            expectFailure("open-41", () -> second.checkStatus("POST /logs-second-us/_doc {}", 201));
        }
    }

    @Test
    @Tag("external")
    void deletesByUsernameAKeyOfAnEarlierRelease(@TempDir Path directory) throws Exception {
        try (SecuredNode node = SecuredNode.start(
                TestCluster.builder(1).withClassPath(ReleaseBuild.getClassPath("0.3.0")), directory)) {
            String creation =
                    "POST /_security/api_key {'name':'laptop','role_descriptors':{'monitor':{'cluster':['monitor']}}}";
            RestChecker operator = node.createUser("operator", "{'cluster':['all']}");
            RestChecker earlierKey = node.connectApiKey(operator.sendRequest(creation));
            node.cluster().stopNodes("node-1");
            ReleaseBuild.selectThisBuild(node.cluster(), "node-1");
            node.startProcess();
            RestChecker laterKey = node.connectApiKey(operator.sendRequest(creation));

            node.admin().sendRequest("DELETE /_security/api_key {'username':'operator'}");

            laterKey.checkStatus("GET /_cluster/health", 401);
            expectFailure("suspects-17", () -> earlierKey.checkStatus("GET /_cluster/health", 401));
        }
    }
}
