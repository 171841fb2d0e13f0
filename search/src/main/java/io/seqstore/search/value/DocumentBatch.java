package io.seqstore.search.value;

/** Documents of one segment in ascending order, each with the bucket of the enclosing aggregation that it fell into. */
public final class DocumentBatch {
    public static final int CAPACITY = 1024;

    public final int[] documents = new int[CAPACITY];
    public final int[] buckets = new int[CAPACITY];
    public int count;
    /** Whether a document occurs more than once, because it fell into several buckets. */
    public boolean hasDuplicates;
}
