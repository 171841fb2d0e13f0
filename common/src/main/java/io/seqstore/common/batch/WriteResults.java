package io.seqstore.common.batch;

import static java.util.Objects.requireNonNull;

import io.seqstore.common.CorruptDataException;
import io.seqstore.common.StoreException;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** The results of a {@link WriteRequest} by item index. One thread fills it, and nobody modifies it after publication. */
public final class WriteResults {
    private static final WriteOutcome[] OUTCOMES = WriteOutcome.values();

    private final long[] outcomes;
    private final long[] seqNos;
    private final long[] terms;
    private final long[] versions;
    private final Map<Integer, StoreException> failures = new TreeMap<>();
    private CopyCounts copyCounts = CopyCounts.NONE;

    /** By how much the sources that updates stored exceed their bodies. Only the primary knows it. */
    private long mergedBytes;

    /**
     * The copies of the shard when its primary acknowledged the request.
     *
     * @param inSyncCount the copies that have fsynced every stored item
     */
    public record CopyCounts(int totalCount, int inSyncCount) {
        /** No primary has acknowledged the request. */
        public static final CopyCounts NONE = new CopyCounts(0, 0);
    }

    /** Every item must be set before the results are read. */
    public WriteResults(int itemCount) {
        outcomes = new long[itemCount];
        seqNos = new long[itemCount];
        terms = new long[itemCount];
        versions = new long[itemCount];
        Arrays.fill(outcomes, WriteOutcome.FAILED.ordinal());
    }

    /** Returns the results of a request that created one document per item, with consecutive sequence numbers. */
    public static WriteResults ofCreated(int itemCount, long term, long firstSeqNo) {
        WriteResults results = new WriteResults(itemCount);
        for (int index = 0; index < itemCount; index++) {
            results.setResult(index, WriteOutcome.CREATED, firstSeqNo + index, term, 1);
        }
        return results;
    }

    public static WriteResults readFrom(WireReader reader) {
        int itemCount = reader.readVarInt();
        if (itemCount < 0 || itemCount > GeneratedIds.MAX_ITEM_COUNT) {
            throw new CorruptDataException("write results have itemCount=" + itemCount);
        }
        WriteResults results = new WriteResults(itemCount);
        for (long[] values : results.getColumns()) {
            Arrays.setAll(values, PackedColumn.readFrom(reader, itemCount)::getValue);
        }
        for (int remaining = reader.readVarInt(); remaining > 0; remaining--) {
            results.failures.put(reader.readVarInt(), reader.readException());
        }
        results.copyCounts = new CopyCounts(reader.readVarInt(), reader.readVarInt());
        return results;
    }

    public void writeTo(WireWriter writer) {
        writer.writeVarInt(getItemCount());
        for (long[] values : getColumns()) {
            PackedColumn.writeValues(writer, values, values.length);
        }
        writer.writeVarInt(failures.size());
        failures.forEach((itemIndex, failure) -> writer.writeVarInt(itemIndex).writeException(failure));
        writer.writeVarInt(copyCounts.totalCount).writeVarInt(copyCounts.inSyncCount);
    }

    public CopyCounts getCopyCounts() {
        return copyCounts;
    }

    public void setCopyCounts(CopyCounts counts) {
        copyCounts = counts;
    }

    public long getMergedBytes() {
        return mergedBytes;
    }

    public void addMergedBytes(long byteCount) {
        mergedBytes += byteCount;
    }

    public void setResult(int itemIndex, WriteOutcome outcome, long seqNo, long term, long version) {
        outcomes[itemIndex] = outcome.ordinal();
        seqNos[itemIndex] = seqNo;
        terms[itemIndex] = term;
        versions[itemIndex] = version;
    }

    public void setFailure(int itemIndex, StoreException failure) {
        outcomes[itemIndex] = WriteOutcome.FAILED.ordinal();
        failures.put(itemIndex, failure);
    }

    public int getItemCount() {
        return outcomes.length;
    }

    public boolean hasFailures() {
        return !failures.isEmpty();
    }

    public WriteOutcome getOutcome(int itemIndex) {
        return OUTCOMES[(int) outcomes[itemIndex]];
    }

    public long getSeqNo(int itemIndex) {
        return seqNos[itemIndex];
    }

    public long getTerm(int itemIndex) {
        return terms[itemIndex];
    }

    public long getVersion(int itemIndex) {
        return versions[itemIndex];
    }

    /** Returns the error of an item whose outcome is {@link WriteOutcome#FAILED}. */
    public StoreException getFailure(int itemIndex) {
        return requireNonNull(failures.get(itemIndex), () -> "no failure is set for itemIndex=" + itemIndex);
    }

    private long[][] getColumns() {
        return new long[][] {outcomes, seqNos, terms, versions};
    }
}
