package io.seqstore.tests.search;

import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.http.JsonClient;
import java.io.IOException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** One node each of seqstore and OpenSearch, for all tests of a class. Register it in a static field. */
public final class ComparedServers implements BeforeAllCallback, AfterAllCallback {
    private OpenSearchServer openSearch;
    private TestCluster cluster;

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
        openSearch = OpenSearchServer.start();
        cluster = TestCluster.start(1);
    }

    @Override
    public void afterAll(ExtensionContext context) throws IOException {
        try (var _ = openSearch;
                var _ = cluster) {
            // Closes whichever has started.
        }
    }

    public JsonClient getSeqstore() {
        return cluster.getClient();
    }

    public JsonClient getOpenSearch() {
        return openSearch.getClient();
    }
}
