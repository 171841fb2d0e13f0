package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;

import io.seqstore.tests.harness.SecuredNode;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of the isolation of tenants. */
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
}
