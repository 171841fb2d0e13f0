package io.seqstore.replication.range;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.seqstore.common.batch.Batch;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * The slots of a history that were filled with an operation, and the term of each. A term and a slot identify one
 * operation, so equal ranges mean equal histories. Compaction leaves them unchanged, and only a promotion adds ranges.
 *
 * @param earlierRanges never modified, and separate from {@code lastRange} so that extending that one copies nothing
 */
public record TermRanges(List<Range> earlierRanges, Range lastRange) {
    public static final TermRanges EMPTY = new TermRanges(List.of(), new Range(0, 0, -1));

    /** An inclusive range without voids. */
    public record Range(long term, long fromSeqNo, long toSeqNo) {
        static Range readFrom(WireReader reader) {
            return new Range(reader.readVarLong(), reader.readVarLong(), reader.readSignedVarLong());
        }

        void writeTo(WireWriter writer) {
            writer.writeVarLong(term).writeVarLong(fromSeqNo).writeSignedVarLong(toSeqNo);
        }
    }

    public static TermRanges readFrom(WireReader reader) {
        return new TermRanges(reader.readList(Range::readFrom), Range.readFrom(reader));
    }

    public void writeTo(WireWriter writer) {
        lastRange.writeTo(writer.writeCollection(earlierRanges, Range::writeTo));
    }

    /** Extends ranges, without an allocation for a batch that continues the last one. Not thread-safe. */
    public static final class Builder {
        private List<Range> earlierRanges;
        private long term;
        private long fromSeqNo;
        private long toSeqNo;

        public Builder(TermRanges base) {
            earlierRanges = base.earlierRanges;
            term = base.lastRange.term;
            fromSeqNo = base.lastRange.fromSeqNo;
            toSeqNo = base.lastRange.toSeqNo;
        }

        /** Appends a batch that fills its range and lies above all earlier ones. */
        public void addBatch(Batch batch) {
            if (batch.getTerm() != term || batch.getFirstSeqNo() != toSeqNo + 1) {
                earlierRanges = build().listRanges();
                term = batch.getTerm();
                fromSeqNo = batch.getFirstSeqNo();
            }
            toSeqNo = batch.getLastSeqNo();
        }

        public TermRanges build() {
            return new TermRanges(earlierRanges, new Range(term, fromSeqNo, toSeqNo));
        }
    }

    /** See {@link Builder#addBatch}. */
    public TermRanges withBatch(Batch batch) {
        Builder builder = new Builder(this);
        builder.addBatch(batch);
        return builder.build();
    }

    /** Returns whether a slot holds an operation in both histories, of different terms. */
    public boolean contradicts(TermRanges other) {
        List<Range> otherRanges = other.listRanges();
        return listRanges().stream()
                .anyMatch(range -> otherRanges.stream()
                        .anyMatch(otherRange -> range.term != otherRange.term
                                && range.fromSeqNo <= otherRange.toSeqNo
                                && otherRange.fromSeqNo <= range.toSeqNo));
    }

    /** Returns whether a slot above {@code seqNo} holds an operation of a term before {@code term}. */
    public boolean hasEarlierTermAbove(long term, long seqNo) {
        return listRanges().stream().anyMatch(range -> range.term < term && range.toSeqNo > seqNo);
    }

    /** Returns a hash of the history through {@code seqNo}. */
    public long computeDigest(long seqNo) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (Range range : listRanges()) {
            if (range.fromSeqNo <= seqNo) {
                hash.putLong(range.term).putLong(range.fromSeqNo).putLong(Math.min(range.toSeqNo, seqNo));
            }
        }
        return hash.getAsLong();
    }

    public List<Range> listRanges() {
        return equals(EMPTY)
                ? List.of()
                : Stream.concat(earlierRanges.stream(), Stream.of(lastRange)).toList();
    }
}
