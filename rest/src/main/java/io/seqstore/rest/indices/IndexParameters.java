package io.seqstore.rest.indices;

import io.seqstore.common.StoreException;
import io.seqstore.common.Wildcards;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.admin.CopyCounts;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.rest.http.LargeResponses;
import io.seqstore.rest.http.Listings;
import io.seqstore.rest.http.RestRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the parameters that index-level requests share. */
public final class IndexParameters {
    public static final List<String> READ_PARAMETERS = Stream.concat(
                    IndexOptions.PARAMETERS.stream(), Stream.of(Listings.LOCAL_PARAMETER, "master_timeout"))
            .toList();
    static final List<String> CHANGE_PARAMETERS = Stream.concat(
                    IndexOptions.PARAMETERS.stream(), Stream.of("timeout", "master_timeout"))
            .toList();
    static final String ACCEPT_DATA_LOSS = "accept_data_loss";

    /** A decoded report, and the row that refers to it. */
    private static final long COPY_REPORT_BYTES = 640;

    private IndexParameters() {}

    /** Resolves the {@code index} parameter. Blocks. */
    public static Catalog.ResolvedIndices resolveIndices(Catalog catalog, RestRequest request) {
        return resolveIndices(catalog, request, IndexOptions.parse(request::getParameter));
    }

    /** As {@link #resolveIndices}, for a {@linkplain Listings listing}, in which even a known name needs current metadata. */
    static Catalog.ResolvedIndices resolveCurrentIndices(Catalog catalog, RestRequest request) {
        return resolveForListing(catalog, request, IndexOptions.parse(request::getParameter));
    }

    /** As {@link #resolveCurrentIndices}, but wildcards match hidden indices. */
    public static Catalog.ResolvedIndices resolveListedIndices(Catalog catalog, RestRequest request) {
        return resolveForListing(catalog, request, parseOptionsWithHiddenIndices(request));
    }

    /** As {@link #resolveIndices}, but wildcards match hidden indices, and {@code local=true} needs no quorum. */
    public static Catalog.ResolvedIndices resolveAllIndices(Catalog catalog, RestRequest request) {
        return request.getBooleanParameter(Listings.LOCAL_PARAMETER, false)
                ? resolveListedIndices(catalog, request)
                : resolveIndices(catalog, request, parseOptionsWithHiddenIndices(request));
    }

    private static IndexOptions parseOptionsWithHiddenIndices(RestRequest request) {
        return IndexOptions.parse(name ->
                name.equals("expand_wildcards") ? request.getParameter(name, "all") : request.getParameter(name));
    }

    private static Catalog.ResolvedIndices resolveForListing(
            Catalog catalog, RestRequest request, IndexOptions options) {
        Catalog.ResolvedIndices resolved = new IndexResolver(
                        Listings.fetchMetadata(catalog.getMetadataAccess(), request), options, request::isIndexAllowed)
                .resolveExpression(request.getParameter("index"));
        LargeResponses.reserveElements(request, resolved.indices().size());
        return resolved;
    }

    private static Catalog.ResolvedIndices resolveIndices(Catalog catalog, RestRequest request, IndexOptions options) {
        Catalog.ResolvedIndices resolved = catalog.resolveIndices(
                        request.getParameter("index"),
                        options,
                        request::isIndexAllowed,
                        /* isQuorumRequired= */ true,
                        request.createCancellableExecutor())
                .join();
        LargeResponses.reserveElements(request, resolved.indices().size());
        return resolved;
    }

    /** Reserves the memory for a report about each copy of {@code indices}, before the nodes are asked. */
    public static void reserveCopyReports(RestRequest request, List<IndexMetadata> indices) {
        LargeResponses.reserveMemory(request, COPY_REPORT_BYTES * CopyCounts.countCopies(indices));
    }

    static IndexResolver createResolver(ClusterMetadata metadata, RestRequest request) {
        return new IndexResolver(metadata, IndexOptions.parse(request::getParameter), request::isIndexAllowed);
    }

    /** Resolves the names in a deletion. As in Elasticsearch 8, a wildcard is refused. */
    static List<IndexMetadata> resolveIndicesToDelete(
            ClusterMetadata metadata, RestRequest request, String expression) {
        if (expression.isEmpty()
                || Wildcards.isPattern(expression)
                || List.of(expression.split(",")).contains("_all")) {
            throw StoreException.ofIllegalArgument(
                    "Wildcard expressions or all indices are not allowed; name each index to delete");
        }
        return createResolver(metadata, request).resolveNames(expression).stream()
                .map(name -> Optional.ofNullable(metadata.findIndex(name))
                        .orElseThrow(() -> StoreException.ofIllegalArgument(
                                "[" + name + "] is an alias or data stream, not an index")))
                .toList();
    }

    public static int getMinimumActiveCopies(RestRequest request) {
        return request.parseParameter(
                "wait_for_active_shards", 1, text -> text.equals("all") ? Integer.MAX_VALUE : Integer.parseInt(text));
    }

    public static Duration getTimeout(RestRequest request) {
        return request.getDurationParameter("timeout", Duration.ofSeconds(30));
    }
}
