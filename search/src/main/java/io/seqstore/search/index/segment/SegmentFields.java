package io.seqstore.search.index.segment;

import io.seqstore.search.index.format.FieldEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;

/** The field directory of a segment, by name and in Lucene's form. */
record SegmentFields(Map<String, FieldEntry> entries, FieldInfos infos) {
    static SegmentFields create(List<FieldEntry> fields) {
        Map<String, FieldEntry> entries = new HashMap<>();
        FieldInfo[] infos = new FieldInfo[fields.size()];
        for (int number = 0; number < infos.length; number++) {
            entries.put(fields.get(number).name(), fields.get(number));
            infos[number] = IndexLeaf.createFieldInfo(
                    fields.get(number).name(), number, fields.get(number).layout());
        }
        return new SegmentFields(entries, new FieldInfos(infos));
    }
}
