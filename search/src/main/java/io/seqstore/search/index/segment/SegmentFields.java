package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldEntry;
import io.seqstore.search.index.format.FieldLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.DocValuesSkipIndexType;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.VectorEncoding;
import org.apache.lucene.index.VectorSimilarityFunction;

/** The field directory of a segment, by name and in Lucene's form. */
record SegmentFields(Map<String, FieldEntry> entries, FieldInfos infos) {
    static SegmentFields create(List<FieldEntry> fields) {
        Map<String, FieldEntry> entries = new HashMap<>();
        FieldInfo[] infos = new FieldInfo[fields.size()];
        for (int number = 0; number < infos.length; number++) {
            entries.put(fields.get(number).name(), fields.get(number));
            infos[number] = createInfo(fields.get(number), number);
        }
        return new SegmentFields(entries, new FieldInfos(infos));
    }

    private static FieldInfo createInfo(FieldEntry field, int number) {
        IndexOptions indexOptions = switch (field.layout()) {
            case NUMERIC -> IndexOptions.NONE;
            case KEYWORD -> IndexOptions.DOCS;
            case TEXT -> IndexOptions.DOCS_AND_FREQS_AND_POSITIONS;
        };
        DocValuesType docValuesType = switch (field.layout()) {
            case NUMERIC -> DocValuesType.SORTED_NUMERIC;
            case KEYWORD -> DocValuesType.SORTED_SET;
            case TEXT -> DocValuesType.NONE;
        };
        boolean omitNorms = field.layout() == FieldLayout.KEYWORD;
        DocValuesSkipIndexType skipIndexType =
                field.layout() == FieldLayout.NUMERIC ? DocValuesSkipIndexType.RANGE : DocValuesSkipIndexType.NONE;
        return new FieldInfo(
                field.name(),
                number,
                false,
                omitNorms,
                false,
                indexOptions,
                docValuesType,
                skipIndexType,
                -1,
                Map.of(),
                0,
                0,
                0,
                0,
                VectorEncoding.FLOAT32,
                VectorSimilarityFunction.EUCLIDEAN,
                false,
                false);
    }
}
