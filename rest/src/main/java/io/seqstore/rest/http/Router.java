package io.seqstore.rest.http;

import io.seqstore.common.StoreException;
import io.seqstore.node.catalog.transaction.CommitGuard;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Maps a method and path to a handler. Routes are added before the server starts; matching is thread-safe.
 *
 * <pre>{@code
 * router.addRoute(Privilege.READ, "GET,POST", "/_count", "/{index}/_count")
 *         .acceptParameters("q", "preference")
 *         .acceptBody()
 *         .handleBlocking(this::countDocuments);
 * }</pre>
 *
 * A literal segment wins over a {@code {variable}}, and a HEAD request without its own route uses the GET route.
 */
public final class Router {
    private static final Set<String> COMMON_PARAMETERS = Set.of("pretty", "human", "error_trace", "filter_path");

    private final PathNode root = new PathNode();
    private final List<String> routeNames = new ArrayList<>();
    private final RunningTasks runningTasks = new RunningTasks();
    private final BackgroundTasks backgroundTasks = new BackgroundTasks(runningTasks);

    public BackgroundTasks getBackgroundTasks() {
        return backgroundTasks;
    }

    public RunningTasks getRunningTasks() {
        return runningTasks;
    }

    /** Returns each route as its method and path, such as {@code GET /{index}/_count}. */
    public List<String> listRoutes() {
        return List.copyOf(routeNames);
    }

    /** Begins a route for each of the comma-separated {@code methods} on each of {@code paths}. */
    public RouteBuilder addRoute(Privilege privilege, String methods, String... paths) {
        return new RouteBuilder(privilege, methods, paths);
    }

    /** Collects a route's parameters. The route is registered by one of the {@code handle} methods. */
    public final class RouteBuilder {
        private final Privilege privilege;
        private final String methods;
        private final String[] paths;
        private final Set<String> parameters = new HashSet<>(COMMON_PARAMETERS);
        private Protocol protocol = Protocol.ELASTICSEARCH;
        private boolean acceptsBody;
        private boolean isDocumentWrite;
        private @Nullable TaskAction taskAction;

        private RouteBuilder(Privilege privilege, String methods, String[] paths) {
            this.privilege = privilege;
            this.methods = methods;
            this.paths = paths;
        }

        /** Declares query parameters. A request with any other parameter gets a 400. */
        public RouteBuilder acceptParameters(String... names) {
            return acceptParameters(List.of(names));
        }

        public RouteBuilder acceptParameters(Collection<String> names) {
            parameters.addAll(names);
            return this;
        }

        /** Declares that the handler reads the body. Otherwise a request with one gets a 400, because it would be ignored. */
        public RouteBuilder acceptBody() {
            return acceptBodyIf(true);
        }

        public RouteBuilder acceptBodyIf(boolean isAccepted) {
            acceptsBody = isAccepted;
            return this;
        }

        public RouteBuilder useProtocol(Protocol routeProtocol) {
            protocol = routeProtocol;
            return this;
        }

        /** Runs the route on {@link HttpServices#writeResources}. */
        public RouteBuilder markAsDocumentWrite() {
            isDocumentWrite = true;
            return this;
        }

        /** Lists the route's requests in {@code _tasks}, and returns their traces in the header {@code Server-Timing}. */
        public RouteBuilder markAsTask(TaskAction action) {
            taskAction = action;
            return this;
        }

        public void handleAsync(RestHandler handler) {
            TaskAction action = taskAction;
            Route route = new Route(
                    privilege,
                    Set.copyOf(parameters),
                    protocol,
                    acceptsBody,
                    isDocumentWrite,
                    action != null,
                    action != null ? request -> runningTasks.runTask(action, request, handler) : handler);
            for (String path : paths) {
                for (String method : methods.split(",")) {
                    insertRoute(method, path, route);
                }
            }
        }

        public void handleBlocking(RestHandler.Blocking handler) {
            handleAsync(request -> runBlocking(handler, request));
        }
    }

    static CompletableFuture<RestResponse> runBlocking(RestHandler.Blocking handler, RestRequest request) {
        CompletableFuture<RestResponse> response = new CompletableFuture<>();
        request.createCancellableExecutor().execute(() -> {
            try {
                response.complete(ScopedValue.where(CommitGuard.CURRENT, request.getAuthorizer())
                        .call(() -> handler.handleRequest(request)));
            } catch (Throwable failure) {
                response.completeExceptionally(failure);
            }
        });
        return response;
    }

    private void insertRoute(String method, String path, Route route) {
        PathNode node = root;
        List<String> variableNames = new ArrayList<>();
        for (String segment : RestRequest.splitPath(path)) {
            if (segment.startsWith("{")) {
                variableNames.add(segment.substring(1, segment.length() - 1));
                if (node.variable == null) {
                    node.variable = new PathNode();
                }
                node = node.variable;
            } else {
                variableNames.add("");
                node = node.literals.computeIfAbsent(segment, key -> new PathNode());
            }
        }
        if (node.bindings.put(method, new Binding(route, variableNames)) != null) {
            throw new IllegalStateException("duplicate route " + method + " " + path);
        }
        routeNames.add(method + " " + path);
    }

    /** Finds the route of {@code request}, validates its query parameters and binds its path variables. */
    Route matchRoute(RestRequest request) {
        // An unset variable in "/$index/$name" must not delete the index $name.
        if (request.getMethod().equals("DELETE") && request.getPath().startsWith("//")) {
            throw createNoRouteError(request, null);
        }
        List<String> segments = RestRequest.splitPath(request.getPath());
        PathNode node = findNode(root, segments, 0, request.getMethod());
        Binding binding = node == null ? null : node.findBinding(request.getMethod());
        if (binding == null) {
            throw createNoRouteError(request, findNode(root, segments, 0, null));
        }
        for (String name : request.decodeQueryParameters()) {
            if (!binding.route.parameters().contains(name)) {
                throw StoreException.ofIllegalArgument(
                        "request [" + request.getPath() + "] contains unrecognized parameter: [" + name + "]");
            }
        }
        for (int i = 0; i < segments.size(); i++) {
            if (!binding.variableNames.get(i).isEmpty()) {
                request.putParameter(binding.variableNames.get(i), segments.get(i));
            }
        }
        return binding.route;
    }

    private static StoreException createNoRouteError(RestRequest request, @Nullable PathNode otherMethods) {
        String target = "uri [" + request.getPath() + "] and method [" + request.getMethod() + "]";
        return otherMethods == null
                ? StoreException.ofIllegalArgument("no handler found for " + target)
                : new StoreException(
                        405,
                        "illegal_argument_exception",
                        "Incorrect HTTP method for " + target + ", allowed: " + otherMethods.bindings.keySet());
    }

    /** Depth-first search for a node that serves {@code method}, or any method if that is null. */
    private static @Nullable PathNode findNode(
            PathNode node, List<String> segments, int depth, @Nullable String method) {
        if (depth == segments.size()) {
            return (method == null ? !node.bindings.isEmpty() : node.findBinding(method) != null) ? node : null;
        }
        String segment = segments.get(depth);
        PathNode literal = node.literals.get(segment);
        PathNode match = literal == null ? null : findNode(literal, segments, depth + 1, method);
        // No index name starts with an underscore, so "/_ingest" is an unknown endpoint and not a missing index.
        boolean isEndpointName = depth == 0 && segment.startsWith("_") && !segment.equals("_all");
        if (match != null || node.variable == null || isEndpointName || segment.isEmpty()) {
            return match;
        }
        return findNode(node.variable, segments, depth + 1, method);
    }

    private record Binding(Route route, List<String> variableNames) {}

    private static final class PathNode {
        final Map<String, PathNode> literals = new HashMap<>();
        final Map<String, Binding> bindings = new TreeMap<>();

        @Nullable
        PathNode variable;

        @Nullable
        Binding findBinding(String method) {
            Binding binding = bindings.get(method);
            return binding == null && method.equals("HEAD") ? bindings.get("GET") : binding;
        }
    }
}
