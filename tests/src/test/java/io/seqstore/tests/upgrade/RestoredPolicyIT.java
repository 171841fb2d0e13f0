package io.seqstore.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore does not activate the action {@code allocate} that release 0.1.0 stored without effect. */
@Tag("external")
class RestoredPolicyIT {
    private static final String POLICY =
            "PUT /_ilm/policy/tiers {'policy':{'phases':{'warm':{'actions':{'allocate':{'number_of_replicas':0}}}}}}";

    @Test
    void restoresTheReplicaCountOnlyIfItHadAnEffect(@TempDir Path repositoryRoot) throws Exception {
        try (TestCluster cluster = TestCluster.builder(1)
                .withClassPath(ReleaseBuild.getClassPath("0.1.0"))
                .withSetting("path.repo", repositoryRoot.toString())
                .start()) {
            RestChecker rest = new RestChecker(cluster.getClient());
            rest.sendRequest("PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}");
            rest.sendRequest(POLICY);
            rest.sendRequest("PUT /_snapshot/backups/original?wait_for_completion=true");
            cluster.stopNodes("node-1");
            ReleaseBuild.selectThisBuild(cluster, "node-1");
            cluster.startNodes("node-1");
            cluster.waitForGreen();
            rest = new RestChecker(cluster.getClient());
            rest.sendRequest("PUT /_snapshot/backups/unfinalized?wait_for_completion=true");
            rest.sendRequest("PUT /_cluster/feature_level/4");
            rest.sendRequest(POLICY);
            rest.sendRequest("PUT /_snapshot/backups/finalized?wait_for_completion=true");

            for (String name : List.of("original", "finalized", "unfinalized")) {
                rest.sendRequest("POST /_snapshot/backups/" + name
                        + "/_restore?wait_for_completion=true {'include_global_state':true}");

                assertThat(rest.sendRequest("GET /_ilm/policy/tiers")
                                .requiredAt("/tiers/policy/phases/warm/actions/allocate")
                                .has("number_of_replicas"))
                        .as(name)
                        .isEqualTo(name.equals("finalized"));
            }
        }
    }
}
