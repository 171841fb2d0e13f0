package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.PostingsBlock.MAX_DOCUMENTS;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Merges the terms and postings of one field.  */
final class TermsMerger {
    /** Smaller blocks are decoded and combined, so that merging small segments does not fragment postings. */
    private static final int MIN_COPIED_OCCURRENCES = 12;

    private final FieldMerger.Input[] inputs;
    private final TermCursor[] cursors;
    private final PostingsBlock[] blocks;
    private final TermTournament tournament;
    private final BytesRef term = new BytesRef();
    private final TermsWriter writer;
    private final int[] documents = new int[MAX_DOCUMENTS];
    private long[] pending = new long[2 * MAX_DOCUMENTS];
    private int pendingCount;

    TermsMerger(List<FieldMerger.Input> inputs, TermsWriter writer) {
        this.inputs = inputs.toArray(FieldMerger.Input[]::new);
        this.writer = writer;
        cursors = new TermCursor[inputs.size()];
        blocks = new PostingsBlock[inputs.size()];

        for (int input = 0; input < cursors.length; input++) {
            cursors[input] = new TermCursor(
                    inputs.get(input).segment(), inputs.get(input).field());
            blocks[input] = cursors[input].createPostingsBlock();
        }
        tournament = new TermTournament(cursors);
    }

    /** Writes every term that has a live document. Returns each input's new ordinals, if {@code mapOrdinals} is set. */
    int[][] mergeTerms(boolean mapOrdinals) throws IOException {
        int[][] ordinals = new int[inputs.length][];
        for (int input = 0; input < inputs.length; input++) {
            ordinals[input] =
                    new int[mapOrdinals ? inputs[input].field().terms().termCount() : 0];
        }
        while (tournament.hasTerm()) {
            mergeNextTerm(ordinals, mapOrdinals);
        }
        return ordinals;
    }

    private void mergeNextTerm(int[][] ordinals, boolean mapOrdinals) throws IOException {
        BytesRef smallest = cursors[tournament.getSmallestInput()].term();
        TermBytes.copyTerm(smallest.bytes, 0, smallest.length, term);
        do {
            int input = tournament.getSmallestInput();
            appendPostings(input);
            if (mapOrdinals) {
                ordinals[input][cursors[input].entry.ordinal] = writer.getTermCount();
            }
        } while (tournament.advanceToEqualTerm(term));
        if (pendingCount > 0 || writer.postings.documentCount > 0) {
            writer.addTerm(term.bytes, 0, term.length, pending, 0, pendingCount);
            pendingCount = 0;
        }
    }

    private void appendPostings(int input) throws IOException {
        DocumentMap documentMap = inputs[input].documentMap();
        TermEntry entry = cursors[input].entry;
        if (entry.postingsLength == 0) {
            appendOccurrence(documentMap.mapDocument(entry.singleDocument), entry.singlePosition);
            return;
        }
        PostingsBlock block = blocks[input];
        block.reset(entry);
        do {
            if (documentMap.targets() == null && block.occurrenceCount >= MIN_COPIED_OCCURRENCES) {
                writePending();
                writer.postings.copyBlock(block, documentMap.base());
            } else {
                decodeBlock(block, documentMap);
            }
        } while (block.readNextBlock());
    }

    private void decodeBlock(PostingsBlock block, DocumentMap documentMap) throws IOException {
        block.decodeDocuments(documents);
        int occurrence = 0;
        for (int index = 0; index < block.documentCount; index++) {
            int document = documentMap.mapDocument(documents[index]);
            int end = occurrence + block.getFrequency(index);
            do {
                appendOccurrence(document, block.getPosition(occurrence));
            } while (++occurrence < end);
            if (pendingCount >= MAX_DOCUMENTS) {
                writePending();
            }
        }
    }

    private void appendOccurrence(int document, int position) {
        if (pendingCount == pending.length) {
            pending = ArrayUtil.grow(pending);
        }
        if (document >= 0) {
            pending[pendingCount++] = Occurrences.packOccurrence(document, position);
        }
    }

    private void writePending() throws IOException {
        writer.postings.writeOccurrences(pending, 0, pendingCount);
        pendingCount = 0;
    }
}
