package io.seqstore.replication.log;

/** The primary's history contradicts what a copy holds. The copy fails and keeps its files. */
public final class HistoryConflictException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public HistoryConflictException(String detail) {
        super("history conflict: " + detail);
    }
}
