package io.seqstore.rest.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.seqstore.common.FaultPoints;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The requests with a {@link TaskAction} whose handlers have not completed. Thread-safe. */
public final class RunningTasks {
    private static final int MAX_SOURCE_BYTES = 2000;

    /**
     * Other threads may use only the path, headers, trace and cancellation of {@code request}, because its body is pooled.
     *
     * @param source may quote the values that a user searches for
     */
    public record Task(
            long id, TaskAction action, String source, RestRequest request, CompletableFuture<Boolean> completion) {
        /** The path of a scroll page can contain the scroll's id. */
        public String formatDescription(boolean showsSource) {
            return action == TaskAction.SCROLL ? "" : "path[" + request.getPath() + "]" + (showsSource ? source : "");
        }
    }

    private final Map<Long, Task> tasks = new ConcurrentHashMap<>();
    /** An id from before a restart names no later task. */
    private final AtomicLong nextId = new AtomicLong(FaultPoints.getWallClockMillis() * 1000);

    public Collection<Task> listTasks() {
        return List.copyOf(tasks.values());
    }

    CompletableFuture<RestResponse> runTask(TaskAction action, RestRequest request, RestHandler handler) {
        return runTask(createTask(action, request), handler);
    }

    Task createTask(TaskAction action, RestRequest request) {
        return new Task(
                nextId.getAndIncrement(), action, describeSource(action, request), request, new CompletableFuture<>());
    }

    CompletableFuture<RestResponse> runTask(Task task, RestHandler handler) {
        tasks.put(task.id, task);
        CompletableFuture<RestResponse> response;
        try {
            response = handler.handleRequest(task.request);
        } catch (Throwable failure) {
            response = CompletableFuture.failedFuture(failure);
        }
        return response.whenComplete((_, _) -> {
            tasks.remove(task.id);
            task.completion.complete(true);
        });
    }

    private static String describeSource(TaskAction action, RestRequest request) {
        if (action == TaskAction.BULK || action == TaskAction.SCROLL) {
            return "";
        }
        RequestBody body = request.getBody();
        int length = Math.min(body.getLength(), MAX_SOURCE_BYTES);
        String queryString = request.getParameter("q", "");
        return ", q[" + queryString.substring(0, Math.min(queryString.length(), MAX_SOURCE_BYTES)) + "], source["
                + new String(body.getArray(), body.getOffset(), length, UTF_8) + "]";
    }
}
