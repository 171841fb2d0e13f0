package io.seqstore.rest.search;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.seqstore.common.Release;
import io.seqstore.common.StoreException;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.FeatureLevels;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.node.catalog.Catalog;
import io.seqstore.node.catalog.name.IndexOptions;
import io.seqstore.node.catalog.name.IndexResolver;
import io.seqstore.node.esql.EsqlQuery;
import io.seqstore.node.esql.ResultTable;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.node.search.SearchResult;
import io.seqstore.node.search.SearchService;
import io.seqstore.rest.http.Privilege;
import io.seqstore.rest.http.RestRequest;
import io.seqstore.rest.http.RestResponse;
import io.seqstore.rest.http.Router;
import io.seqstore.rest.http.TaskAction;
import io.seqstore.search.json.JsonFields;
import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.task.SearchTask;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** {@code POST /_query}. */
record EsqlEndpoint(SearchService service, Catalog catalog) {
    void register(Router router) {
        router.addRoute(Privilege.READ, "POST", "/_query")
                .acceptBody()
                .acceptParameters("format", "delimiter", "header", "drop_null_columns", "allow_partial_results")
                .markAsTask(TaskAction.ESQL)
                .handleBlocking(this::executeQuery);
    }

    private RestResponse executeQuery(RestRequest request) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        FeatureLevels.requireLevel(catalog.getMetadataAccess().getMetadata(), Release.FEATURE_LEVEL_0_4_0, "ES|QL");
        JsonFields body = new JsonFields("esql", request.parseJsonBody());
        TableRenderer renderer = TableRenderer.parse(request, body.getBoolean("columnar", false));
        EsqlQuery query = new EsqlQuery(body);
        body.getChoice("profile", "false");
        body.ignoreKeys("include_ccs_metadata", "version");
        body.rejectUnreadKeys();
        SearchTargets targets =
                new SearchTargets(catalog, request, name -> name.equals("index") ? query.getIndexExpression() : null);
        try (SearchTask task = SearchEndpoints.createTask(service, request)) {
            ResultTable table = query.execute(createTarget(targets, task), task);
            byte[] content =
                    renderer.renderTable(table, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), task);
            RestResponse response =
                    SearchEndpoints.createResponse(service, request, renderer.getContentType(), content);
            return table.warnings().isEmpty()
                    ? response
                    : response.withHeader(
                            "Warning",
                            table.warnings().stream()
                                    .map(EsqlEndpoint::formatWarning)
                                    .collect(Collectors.joining(", ")));
        }
    }

    /** A warning can quote the query and the data, but a header holds only printable ASCII, and clients end its text at a quote. */
    private static String formatWarning(String text) {
        StringBuilder header = new StringBuilder("299 seqstore \"");
        text.chars()
                .forEach(character -> header.append(
                        character == '"'
                                ? '\''
                                : character < ' '
                                        ? ' '
                                        : character > '~' || character == '\\' ? '?' : (char) character));
        return header.append('"').toString();
    }

    private EsqlQuery.Target createTarget(SearchTargets targets, SearchTask task) {
        return new EsqlQuery.Target() {
            @Override
            public List<EsqlQuery.IndexFields> listLocalFields() {
                ClusterMetadata metadata = catalog.getMetadataAccess().getMetadata();
                try {
                    return new IndexResolver(
                                    metadata,
                                    IndexOptions.parse(targets.parameters()),
                                    targets.request()::isIndexAllowed)
                            .resolveIndices(targets.parameters().apply("index")).stream()
                                    .map(index -> new EsqlQuery.IndexFields(
                                            index, MappedFieldsReader.getCatalog(metadata, index)))
                                    .toList();
                } catch (StoreException _) {
                    // The error counts only if the confirmed metadata causes it too.
                    return List.of();
                }
            }

            @Override
            public List<EsqlQuery.IndexFields> collectFields() {
                List<IndexMetadata> indices = targets.resolveIndicesIgnoringFilters();
                Map<String, MappedFields> catalogs = service.collectFieldCatalogs(indices);
                return indices.stream()
                        .map(index -> new EsqlQuery.IndexFields(index, requireNonNull(catalogs.get(index.name()))))
                        .toList();
            }

            @Override
            public SearchResult executeSearch(ObjectNode body) throws IOException, InterruptedException {
                return targets.executeSearch(service, body, null, task);
            }

            @Override
            public boolean hasFeatureLevel(int level) {
                return FeatureLevels.hasLevel(catalog.getMetadataAccess().getMetadata(), level);
            }
        };
    }
}
