package io.seqstore.node.snapshot;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.search.query.JsonFields;
import java.util.List;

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
}
