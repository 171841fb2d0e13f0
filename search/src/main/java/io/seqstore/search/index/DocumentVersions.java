package io.seqstore.search.index;

import io.seqstore.search.mapping.MappedFields;
import io.seqstore.search.mapping.RuleRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.index.DocValuesSkipper;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.util.Bits;

/** Reads the mapping versions under which documents were written. Version 0 is not stored. */
public final class DocumentVersions {
    private static final SearchField VERSIONS = new SearchField(MappedFields.MAPPING_VERSION);

    private DocumentVersions() {}

    /** Returns false only if no document of {@code segment} has a version in {@code range}. */
    public static boolean mayHaveDocuments(LeafReader segment, RuleRange range) {
        try {
            DocValuesSkipper skipper = VERSIONS.getSkipper(segment);
            return skipper == null
                    ? range.firstVersion() == 0
                    : range.overlapsVersions(
                            skipper.docCount() < segment.maxDoc() ? 0 : skipper.minValue(), skipper.maxValue());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the live documents with a version in any of {@code ranges}, for reads in any order. */
    static Bits selectLiveDocuments(LeafReader segment, List<RuleRange> ranges) {
        Bits liveDocuments = segment.getLiveDocs();
        return new Bits() {
            @Override
            public boolean get(int document) {
                long version = readVersion(segment, document);
                return (liveDocuments == null || liveDocuments.get(document))
                        && ranges.stream().anyMatch(range -> range.overlapsVersions(version, version));
            }

            @Override
            public int length() {
                return segment.maxDoc();
            }
        };
    }

    private static long readVersion(LeafReader segment, int document) {
        try {
            SortedNumericDocValues versions = VERSIONS.getNumericValues(segment);
            return versions.advanceExact(document) ? versions.nextValue() : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
