package io.seqstore.search.index.format;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Merges the terms and ordinals of a keyword field. */
final class KeywordMerger {
    private KeywordMerger() {}

    /** The inputs have {@code valueCount} live values in {@code documentCount} documents. */
    static FieldValues mergeValues(List<MergeInput> inputs, SegmentWriter writer, int documentCount, int valueCount)
            throws IOException {
        // An input with deletions first has the live count of each term here.
        int[][] ordinals = new int[inputs.size()][];
        TermCursor[] cursors = MergeInput.openTerms(inputs);
        for (int input = 0; input < cursors.length; input++) {
            ordinals[input] = countLiveValues(inputs.get(input));
        }
        TermsWriter terms = new TermsWriter(writer, FieldLayout.KEYWORD);
        IntArrayList valueCounts = new IntArrayList();
        BytesRef term = new BytesRef();
        for (TermTournament tournament = new TermTournament(cursors); tournament.hasTerm(); ) {
            tournament.copySmallestTerm(term);
            int count = 0;
            do {
                int input = tournament.getSmallestInput();
                TermEntry entry = cursors[input].entry;
                count += inputs.get(input).hasDeletions() ? ordinals[input][entry.ordinal] : entry.documentCount;
                ordinals[input][entry.ordinal] = valueCounts.size();
            } while (tournament.advanceToEqualTerm(term));
            if (count > 0) {
                terms.addKeyword(term.bytes, 0, term.length, count);
                valueCounts.add(count);
            }
        }
        return new FieldValues(
                terms.finishTerms(documentCount),
                writer.writeOrdinals(
                        MergeInput.mapOrdinals(inputs, ordinals),
                        valueCounts.buffer,
                        valueCounts.size(),
                        valueCount,
                        ColumnReader.GROUP_SHIFT));
    }

    /** Returns null, and writes nothing, unless the {@code valueCount} live values of a single-valued field are to be hashed. */
    static @Nullable FieldValues tryMergeHashes(
            List<MergeInput> inputs,
            SegmentWriter writer,
            int segmentDocumentCount,
            int valueCount,
            boolean hasTextParent)
            throws IOException {
        if (!hasTextParent
                && inputs.stream()
                        .anyMatch(input ->
                                input.field().hashes() != null && input.field().hasTextParent())) {
            return null;
        }
        long termCount = inputs.stream()
                .mapToLong(input -> input.field().terms().termCount())
                .sum();
        long termBytes = inputs.stream()
                .mapToLong(input -> input.field().terms().termBytes())
                .sum();
        if (!HashedKeywordWriter.isPromising(valueCount, termCount, termBytes)) {
            return null;
        }
        HashedKeywordWriter hashes = new HashedKeywordWriter(valueCount, hasTextParent);
        for (MergeInput input : inputs) {
            if (input.field().hashes() != null) {
                new KeywordHashes(input.segment(), input.field()).copyHashes(input.documentMap(), hashes);
            } else {
                hashTerms(input, hashes);
            }
        }
        return hashes.tryWriteValues(writer, segmentDocumentCount, (int) (termBytes / termCount));
    }

    private static void hashTerms(MergeInput input, HashedKeywordWriter writer) throws IOException {
        TermCursor terms = new TermCursor(input.segment(), input.field());
        int[] hashes = new int[input.field().terms().termCount()];
        for (int ordinal = 0; ordinal < hashes.length; ordinal++) {
            BytesRef term = terms.readTerm(ordinal);
            hashes[ordinal] = writer.addTerm(term.bytes, term.offset, term.length);
        }
        input.forEachBlock((documents, ordinals, count) -> {
            for (int index = 0; index < count; index++) {
                writer.addHash(hashes[(int) ordinals[index]], documents[index]);
            }
        });
    }

    private static int[] countLiveValues(MergeInput input) throws IOException {
        int[] counts = new int[input.field().terms().termCount()];
        if (input.hasDeletions()) {
            input.forEachBlock((_, values, count) -> {
                for (int index = 0; index < count; index++) {
                    counts[(int) values[index]]++;
                }
            });
        }
        return counts;
    }
}
