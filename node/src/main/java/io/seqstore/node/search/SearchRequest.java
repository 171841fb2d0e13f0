package io.seqstore.node.search;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.metadata.IndexMetadata;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search as its coordinator receives it.
 *
 * @param routing if not empty, only the shards of these routing values are searched
 * @param allowPartialResults null allows partial results only when the body's {@code timeout} expires
 * @param scrollKeepAlive not null to open a scroll
 */
public record SearchRequest(
        List<IndexMetadata> indices,
        ObjectNode body,
        @Nullable String preference,
        List<String> routing,
        @Nullable Boolean allowPartialResults,
        @Nullable Duration scrollKeepAlive) {}
