package io.seqstore.node.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.name.IndexNames;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.search.json.JsonFields;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The body of a snapshot request, which is also the {@code config} of a policy.
 *
 * @param verifiesReusedFiles false saves reading the earlier increments, but lets a damaged one spoil this snapshot too
 */
public record SnapshotOptions(
        List<String> indices, boolean ignoresUnavailable, boolean includesGlobalState, boolean verifiesReusedFiles) {
    public static SnapshotOptions parse(JsonNode body) {
        JsonFields fields = new JsonFields("snapshot", body);
        SnapshotOptions options = new SnapshotOptions(
                fields.getStrings("indices"),
                fields.getBoolean("ignore_unavailable", false),
                fields.getBoolean("include_global_state", true),
                fields.getBoolean("verify_reused_files", true));
        if (fields.getBoolean("partial", false)) {
            throw JsonFields.createError("[partial] snapshots are not supported");
        }
        fields.rejectUnreadKeys();
        return options;
    }

    /** A list that is empty or starts with an exclusion starts from everything. */
    public static String completeExpression(String list) {
        String expression = Arrays.stream(list.split(",", -1)).map(String::trim).collect(Collectors.joining(","));
        return expression.isEmpty() || expression.startsWith("-") ? "*," + expression : expression;
    }

    /** A wildcard includes hidden indices. */
    List<IndexMetadata> selectIndices(ClusterMetadata metadata) {
        return new IndexResolver(metadata, new IndexOptions(ignoresUnavailable, true, true, true), _ -> true)
                .resolveIndices(completeExpression(String.join(",", indices)));
    }

    /** Returns the indices whose deletion or incomplete restore fails the snapshot, which omits any other. */
    Set<String> listRequiredNames() {
        return ignoresUnavailable
                ? Set.of()
                : indices.stream()
                        .flatMap(expression -> Arrays.stream(expression.split(",")))
                        .map(name -> IndexNames.resolveDateMath(name.strip()))
                        .collect(Collectors.toSet());
    }
}
