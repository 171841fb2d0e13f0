package io.seqstore.search.index.format;

/** The length norm of each template of a text field. */
public final class TemplateNorms {
    private final VerifiedPages data;
    private final int offset;

    public TemplateNorms(SegmentData segment, FieldEntry field) {
        data = segment.data;
        offset = field.templates().normsOffset();
        segment.prefetchRange(offset, field.templates().count());
    }

    public int getNorm(int template) {
        return Byte.toUnsignedInt(data.getByte(offset + template));
    }
}
