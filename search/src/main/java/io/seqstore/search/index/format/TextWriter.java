package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.Occurrences.getDocument;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.LongsRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/** Writes a text field: its terms in ascending order, each with its direct postings and its templates, and then its values. */
public final class TextWriter {
    /** Shorter runs of one template are slow to scan, so the index lists each value. */
    private static final int MIN_SCANNED_RUN_LENGTH = 4;

    final PostingsWriter postings;

    private final SegmentWriter writer;
    private final SegmentOutput output;
    private final TermsWriter terms;
    private final TermBlockEncoder entry;
    private final TemplateAssigner assigner;
    private final byte[] documentNorms;
    private final byte[] templateNorms;
    private final InlineFormat inlineFormat;
    private int postingsOffset;

    // The totals of the current term.
    private int documentCount;
    private int occurrenceCount;

    /** The templates must be assigned. */
    public TextWriter(SegmentWriter writer, TemplateAssigner assigner, byte[] documentNorms, int segmentDocumentCount) {
        this.writer = writer;
        this.assigner = assigner;
        this.documentNorms = documentNorms;
        output = writer.output;
        postings = writer.postingsWriter;
        terms = new TermsWriter(writer, FieldLayout.TEXT);
        entry = terms.block;
        templateNorms = assigner.getTemplateNorms();
        long tokenCount = 0;
        for (int template = 0; template < templateNorms.length; template++) {
            tokenCount += (long) SmallFloat.byte4ToInt(templateNorms[template]) * assigner.valueCounts[template];
        }
        inlineFormat = InlineFormat.select(segmentDocumentCount, (int) (tokenCount / assigner.totalWeight));
        startPostings(documentNorms);
    }

    /**
     * Adds a term, which is padded, with its ascending {@link Occurrences} in documents, and those in templates, which it sorts.
     *
     * @param constantCount the number of occurrences in documents that those in templates stand for
     */
    public void addTerm(byte[] bytes, int offset, int length, LongsRef direct, LongsRef inTemplates, long constantCount)
            throws IOException {
        terms.startTerm(bytes, offset, length);
        Arrays.sort(inTemplates.longs, inTemplates.offset, inTemplates.offset + inTemplates.length);
        countConstants(inTemplates);
        if (occurrenceCount != constantCount) {
            throw new IllegalStateException("templates have occurrenceCount=" + occurrenceCount
                    + " for a term with constantCount=" + constantCount + ": their hashes collide");
        }
        if (inTemplates.length == 0) {
            writePostings(direct, false);
        } else {
            entry.writeVarInt(TermEntry.TEMPLATES_CODE);
            entry.writeVarInt(documentCount);
            entry.writeVarInt(occurrenceCount - documentCount);
            writePostings(direct, true);
            startPostings(templateNorms);
            int totalDocumentCount = documentCount;
            int totalOccurrenceCount = occurrenceCount;
            writePostings(inTemplates, false);
            documentCount = totalDocumentCount;
            occurrenceCount = totalOccurrenceCount;
        }
        terms.finishTerm(documentCount, occurrenceCount);
        startPostings(documentNorms);
    }

    /** Ends the terms, has {@code hashWriter} write any hashed tokens, and passes the template of each value to the column writer. */
    public FieldValues finishField(int[] valueTemplates, IOSupplier<FieldEntry.@Nullable HashedTokens> hashWriter)
            throws IOException {
        int[] indexedCounts = assigner.valueCounts.clone();
        int nonEmptyCount = 0;
        for (int template = 0; template < templateNorms.length; template++) {
            nonEmptyCount += templateNorms[template] == 0 ? 0 : indexedCounts[template];
            indexedCounts[template] = assigner.emptyTemplates.get(template) ? 0 : indexedCounts[template];
        }
        FieldEntry.Terms writtenTerms = terms.finishTerms(nonEmptyCount);
        FieldEntry.HashedTokens hashedTokens = hashWriter.get();
        FieldEntry.Templates templates = new FieldEntry.Templates(
                output.getOffset(),
                templateNorms.length,
                assigner.emptyTemplates.cardinality() < templateNorms.length,
                inlineFormat);
        output.buffer.writeRawBytes(templateNorms, 0, templateNorms.length);
        int valueCount = assigner.totalWeight;
        boolean isScanned = templateNorms.length <= Long.SIZE
                || OrdinalRuns.countRuns(valueTemplates, valueCount) <= valueCount / MIN_SCANNED_RUN_LENGTH;
        FieldEntry.GroupIndex index = writer.writeOrdinals(
                consumer -> consumer.accept(valueTemplates, valueCount),
                indexedCounts,
                indexedCounts.length,
                valueCount,
                isScanned ? ColumnReader.GROUP_SHIFT : 0);
        return new FieldValues(writtenTerms, index, templates, null, hashedTokens, false);
    }

    private void countConstants(LongsRef inTemplates) {
        documentCount = 0;
        occurrenceCount = 0;
        int previousTemplate = -1;
        for (int index = inTemplates.offset; index < inTemplates.offset + inTemplates.length; index++) {
            int template = getDocument(inTemplates.longs[index]);
            int valueCount = assigner.valueCounts[template];
            occurrenceCount += valueCount;
            documentCount += template == previousTemplate ? 0 : valueCount;
            previousTemplate = template;
        }
    }

    private void startPostings(byte[] norms) {
        postings.startPostings(norms);
        postingsOffset = output.getOffset();
    }

    /** Completes the postings and their part of the entry, and adds them to the term's totals. */
    private void writePostings(LongsRef occurrences, boolean withImpact) throws IOException {
        if (occurrences.length == 1 && postings.documentCount == 0) {
            inlineFormat.writeOccurrence(occurrences.longs[occurrences.offset], entry);
            documentCount++;
            occurrenceCount++;
            return;
        }
        postings.writeOccurrences(occurrences.longs, occurrences.offset, occurrences.offset + occurrences.length);
        entry.writeVarInt(postings.documentCount << 1);
        if (postings.documentCount > 0) {
            entry.writeVarInt(output.getOffset() - postingsOffset);
            entry.writeVarInt(postings.occurrenceCount - postings.documentCount);
            if (withImpact || postings.documentCount > PostingsBlock.MAX_DOCUMENTS) {
                entry.writeInt(postings.impact);
            }
        }
        documentCount += postings.documentCount;
        occurrenceCount += postings.occurrenceCount;
    }
}
