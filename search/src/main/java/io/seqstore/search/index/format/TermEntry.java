package io.seqstore.search.index.format;

import org.apache.lucene.index.TermState;
import org.jspecify.annotations.Nullable;

/** The statistics of a term and, for text, its postings. */
final class TermEntry extends TermState {
    /** Starts the entry of a term that templates have. */
    static final int TEMPLATES_CODE = 0;

    final PostingsEntry direct = new PostingsEntry();

    /** Valid if {@link #hasTemplates}. Its documents are templates. */
    final PostingsEntry inTemplates = new PostingsEntry();

    int ordinal = -1;
    int documentCount;
    int occurrenceCount;
    boolean hasTemplates;
    int nextPostingsOffset;

    /** Shared by the copies of this entry, since a search creates several cursors for one term. */
    private @Nullable TemplateOccurrences templateOccurrences;

    /** Replaces this entry with the next one of its term block. */
    void readNextEntry(SegmentInput input, boolean text, InlineFormat inlineFormat) {
        ordinal++;
        hasTemplates = text && input.data.getByte(input.offset) == TEMPLATES_CODE;
        if (!text) {
            documentCount = input.readVarInt();
            occurrenceCount = documentCount;
        } else if (hasTemplates) {
            input.offset++;
            documentCount = input.readVarInt();
            occurrenceCount = documentCount + input.readVarInt();
            direct.readEntry(input, inlineFormat, nextPostingsOffset, true);
            inTemplates.readEntry(input, inlineFormat, nextPostingsOffset + direct.length, false);
            documentCount += direct.documentCount;
            occurrenceCount += direct.occurrenceCount;
            nextPostingsOffset += direct.length + inTemplates.length;
            templateOccurrences = null;
        } else {
            direct.readEntry(input, inlineFormat, nextPostingsOffset, false);
            documentCount = direct.documentCount;
            occurrenceCount = direct.occurrenceCount;
            nextPostingsOffset += direct.length;
        }
    }

    /** Requires {@link #hasTemplates}. */
    TemplateOccurrences getTemplateOccurrences(SegmentData segment, FieldEntry field) {
        if (templateOccurrences == null) {
            PostingsEntry postings = new PostingsEntry();
            postings.copyFrom(inTemplates);
            templateOccurrences =
                    new TemplateOccurrences(field, () -> OccurrenceCursor.readAllOccurrences(segment, postings));
        }
        return templateOccurrences;
    }

    @Override
    public void copyFrom(TermState state) {
        TermEntry other = (TermEntry) state;
        ordinal = other.ordinal;
        documentCount = other.documentCount;
        occurrenceCount = other.occurrenceCount;
        hasTemplates = other.hasTemplates;
        direct.copyFrom(other.direct);
        inTemplates.copyFrom(other.inTemplates);
        templateOccurrences = other.templateOccurrences;
    }

    @Override
    public TermEntry clone() {
        TermEntry copy = new TermEntry();
        copy.copyFrom(this);
        return copy;
    }
}
