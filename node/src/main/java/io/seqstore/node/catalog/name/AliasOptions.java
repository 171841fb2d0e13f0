package io.seqstore.node.catalog.name;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.FaultPoints;
import io.seqstore.common.Json;
import io.seqstore.common.settings.Quantities;
import io.seqstore.search.execution.SearchSource;
import io.seqstore.search.json.JsonFields;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a request or template says about an alias of one index.
 *
 * @param isWriteIndex null if unspecified
 * @param filterJson the query that restricts reads through the alias, or null
 */
public record AliasOptions(
        @Nullable Boolean isWriteIndex, @Nullable String filterJson) {
    /** Refuses every other unread option, such as a routing. */
    public static AliasOptions readFrom(JsonFields options) {
        Optional<Boolean> isWriteIndex = options.getParsed(
                "is_write_index", Optional.empty(), text -> Optional.of(Quantities.parseBoolean(text)));
        JsonNode filter = options.getNode("filter");
        options.getChoice("is_hidden", "false");
        options.rejectUnreadKeys();
        return new AliasOptions(isWriteIndex.orElse(null), filter == null ? null : filter.toString());
    }

    /** Throws a status 400 error. Only for new input: a template of an earlier release can have a filter that this one refuses. */
    public void validateFilter() {
        if (filterJson != null) {
            SearchSource.parse(
                    Json.MAPPER.createObjectNode().set("query", AliasFilters.parseFilter(filterJson)),
                    FaultPoints.getWallClockMillis());
        }
    }
}
