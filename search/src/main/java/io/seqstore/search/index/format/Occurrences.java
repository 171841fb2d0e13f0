package io.seqstore.search.index.format;

/** An occurrence of a term is a long that sorts by document, then position. */
public final class Occurrences {
    private Occurrences() {}

    public static long packOccurrence(int document, int position) {
        return ((long) document << Integer.SIZE) | position;
    }

    static int getDocument(long occurrence) {
        return (int) (occurrence >>> Integer.SIZE);
    }

    public static int getPosition(long occurrence) {
        return (int) occurrence;
    }
}
