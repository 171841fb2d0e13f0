package io.seqstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.cli.console.ConnectionOptions;
import io.seqstore.cli.console.Terminal;
import io.seqstore.client.RestClient;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "finalize-upgrade",
        description = "Raise the cluster's feature level, after which no node can go back to the previous release.")
final class FinalizeUpgradeCommand implements Callable<Integer> {
    private static final String PATH = "/_cluster/feature_level";

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--level",
            paramLabel = "N",
            description = "The new level. Without it, only show the upgrade's state.")
    @Nullable
    Integer level;

    @Override
    public Integer call() throws IOException {
        try (RestClient client = connection.openClient()) {
            JsonNode state = level == null ? client.getJson(PATH) : client.requestJson("PUT", PATH + "/" + level, "");
            for (JsonNode release : state.required("releases")) {
                System.out.println(Terminal.escapeText("release %s, feature levels %d to %d: %s"
                        .formatted(
                                release.required("release").asText(),
                                release.required("min_feature_level").asInt(),
                                release.required("max_feature_level").asInt(),
                                release.required("nodes")
                                        .valueStream()
                                        .map(JsonNode::asText)
                                        .collect(Collectors.joining(", ")))));
            }
            int clusterLevel = state.required("feature_level").asInt();
            int finalizableLevel = state.required("finalizable_level").asInt();
            System.out.println("the cluster is at feature level " + clusterLevel + "; "
                    + (finalizableLevel > clusterLevel
                            ? "pass --level " + finalizableLevel + " to finalize the upgrade"
                            : "no higher level is supported by every node"));
            return 0;
        }
    }
}
