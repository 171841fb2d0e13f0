package io.seqstore.tests.history;

/**
 * One operation on a document, as a response showed it.
 *
 * @param value unique to the request item that wrote it, or {@link #TOMBSTONE}
 * @param baseValue the value of the last full write, which a partial update preserves; {@link #UNKNOWN} in the response
 *     to an update
 */
public record Version(String id, long seqNo, long term, long versionNumber, long value, long baseValue) {
    public static final long TOMBSTONE = -1;
    public static final long UNKNOWN = -2;

    /** The value of a source that no client sent. */
    public static final long CORRUPT = -3;

    public boolean deletesDocument() {
        return value == TOMBSTONE;
    }

    public boolean matches(Version other) {
        return id.equals(other.id)
                && seqNo == other.seqNo
                && term == other.term
                && versionNumber == other.versionNumber
                && value == other.value
                && (baseValue == other.baseValue || baseValue == UNKNOWN || other.baseValue == UNKNOWN);
    }
}
