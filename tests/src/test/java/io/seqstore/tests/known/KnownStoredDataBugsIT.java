package io.seqstore.tests.known;

import static io.seqstore.tests.harness.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.seqstore.tests.harness.ReleaseBuild;
import io.seqstore.tests.harness.TestCluster;
import io.seqstore.tests.rest.RestChecker;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs of what 0.1.0 and 0.4.0 stored, after the finalization. Indices {@code old-*} are from 0.4.0, and {@code new-*} are their controls. */
@Tag("external")
class KnownStoredDataBugsIT {
    @TempDir
    static Path repositoryRoot;

    private static TestCluster cluster;
    private static RestChecker rest;

    @BeforeAll
    static void upgradeNode() throws Exception {
        cluster = TestCluster.builder(1)
                .withClassPath(ReleaseBuild.getClassPath("0.1.0"))
                .withSetting("path.repo", repositoryRoot.toString())
                .start();
        rest = new RestChecker(cluster.getClient());
        rest.sendRequest("PUT /_snapshot/backups {'type':'fs','settings':{'location':'backups'}}");
        rest.sendRequest(
                "PUT /_ilm/policy/tiers {'policy':{'phases':{'warm':{'actions':{'allocate':{'number_of_replicas':0}}}}}}");
        rest.sendRequest("PUT /_snapshot/backups/original?wait_for_completion=true");

        restartNode(ReleaseBuild.getClassPath("0.4.0"));
        rest.sendRequest("PUT /_snapshot/backups/unfinalized?wait_for_completion=true");
        rest.sendRequest("PUT /_cluster/feature_level/3");
        createIndices("old");

        restartNode(ReleaseBuild.CURRENT_CLASS_PATH);
        rest.sendRequest("PUT /_cluster/feature_level/4");
        createIndices("new");
    }

    @AfterAll
    static void stopNode() {
        cluster.close();
    }

    @Test
    void restoresNoReplicaCountThatHadNoEffect() {
        assertThat(restoresReplicaCount("original")).isFalse();

        boolean hasReplicaCount = restoresReplicaCount("unfinalized");

        expectFailure("restored-policy", () -> assertThat(hasReplicaCount).isFalse());
    }

    @Test
    void findsATimestampWithoutASingleReadingInATimeRange() {
        checkMatch("open-12", "syslog", "{'range':{'@timestamp':{'gte':'2000-01-01'}}}");
    }

    @Test
    void comparesADottedNumberBesideAMapAsANumber() {
        checkMatch("reports-1", "dotted", "{'range':{'http.size':{'gte':500}}}");
    }

    @Test
    void readsAZoneAbbreviationAsItsOffset() {
        checkMatch(
                "reports-2", "zoned", "{'range':{'time':{'lt':'2026-07-01T11:30:00Z','format':'date_optional_time'}}}");
    }

    @Test
    void findsALineWithAKeyThatHasTheNameOfAMultiFieldInEsql() {
        String request = "POST /_query {'query':'FROM %s-keyed | WHERE message IS NULL | STATS COUNT(*)'}";
        rest.checkResponse(request.formatted("new"), 200, "{'values':[[1]]}");

        long rowCount = rest.sendRequest(request.formatted("old"))
                .requiredAt("/values/0/0")
                .asLong();

        expectFailure("connectors-9", () -> assertThat(rowCount).isOne());
    }

    private static void checkMatch(String bugId, String indexSuffix, String query) {
        assertThat(countMatches("new-" + indexSuffix, query)).isOne();

        long matchCount = countMatches("old-" + indexSuffix, query);

        expectFailure(bugId, () -> assertThat(matchCount).isOne());
    }

    private static long countMatches(String index, String query) {
        return rest.sendRequest("POST /" + index + "/_count {'query':" + query + "}")
                .required("count")
                .asLong();
    }

    private static boolean restoresReplicaCount(String snapshotName) {
        rest.sendRequest("POST /_snapshot/backups/" + snapshotName
                + "/_restore?wait_for_completion=true {'include_global_state':true}");
        return rest.sendRequest("GET /_ilm/policy/tiers")
                .requiredAt("/tiers/policy/phases/warm/actions/allocate")
                .has("number_of_replicas");
    }

    private static void createIndices(String prefix) {
        rest.sendRequest("PUT /" + prefix + "-syslog {'mappings':{'properties':{'@timestamp':{'type':'date'}}}}");
        rest.indexDocuments(prefix + "-syslog", List.of("{'@timestamp':'Jan  5 12:00:00'}"));
        rest.sendRequest("PUT /" + prefix
                + "-dotted {'mappings':{'subobjects':false,'properties':{'http':{'type':'flattened'}}}}");
        rest.indexDocuments(prefix + "-dotted", List.of("{'http':{'method':'GET'}}", "{'http.size':1000}"));
        rest.sendRequest("PUT /" + prefix
                + "-zoned {'mappings':{'properties':{'time':{'type':'date','format':'yyyy-MM-dd HH:mm z'}}}}");
        rest.indexDocuments(prefix + "-zoned", List.of("{'time':'2026-07-01 12:00 BST'}"));
        rest.sendRequest(
                "PUT /" + prefix
                        + "-keyed {'mappings':{'properties':{'message':{'type':'text','fields':{'keyword':{'type':'keyword'}}}}}}");
        rest.indexDocuments(prefix + "-keyed", List.of("{'message.keyword':'stopped'}"));
        rest.sendRequest("POST /" + prefix + "-*/_flush");
    }

    private static void restartNode(String classPath) throws Exception {
        cluster.stopNodes("node-1");
        cluster.setClassPath("node-1", classPath);
        cluster.startNodes("node-1");
        cluster.waitForGreen();
        rest = new RestChecker(cluster.getClient());
    }
}
