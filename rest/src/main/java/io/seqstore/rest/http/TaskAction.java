package io.seqstore.rest.http;

/** The kinds of request that {@code _tasks} lists and that are traced, with Elasticsearch's names. */
public enum TaskAction {
    SEARCH("indices:data/read/search", true),
    MULTI_SEARCH("indices:data/read/msearch", true),
    ESQL("indices:data/read/esql", true),
    TAIL("indices:data/read/tail", true),
    SCROLL("indices:data/read/scroll", false),
    TERMS_ENUM("indices:data/read/xpack/termsenum/list", true),
    OPEN_POINT_IN_TIME("indices:data/read/open_point_in_time", true),
    DELETE_BY_QUERY("indices:data/write/delete/byquery", true),
    BULK("indices:data/write/bulk", false);

    private final String actionName;
    private final boolean isCancellable;

    TaskAction(String actionName, boolean isCancellable) {
        this.actionName = actionName;
        this.isCancellable = isCancellable;
    }

    public String getActionName() {
        return actionName;
    }

    public boolean isCancellable() {
        return isCancellable;
    }
}
