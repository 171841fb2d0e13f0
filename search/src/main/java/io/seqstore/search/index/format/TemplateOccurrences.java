package io.seqstore.search.index.format;

import static io.seqstore.search.index.format.Occurrences.getDocument;

import java.lang.ref.SoftReference;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The templates that have a term or phrase, with its positions in each. They are decoded on first use. Not thread-safe. */
final class TemplateOccurrences {
    private final FieldEntry field;
    private final Supplier<long[]> reader;

    /** Soft, since a search keeps this object for each of its terms and segments. */
    private SoftReference<@Nullable Decoded> decodedReference = new SoftReference<>(null);

    /** {@code reader} returns the ascending {@link Occurrences}, of which there is at least one. */
    TemplateOccurrences(FieldEntry field, Supplier<long[]> reader) {
        this.field = field;
        this.reader = reader;
    }

    long estimateDecodedBytes(long occurrenceCount) {
        return occurrenceCount * (Long.BYTES + Integer.BYTES)
                + field.templates().count() / 4;
    }

    Decoded decode() {
        Decoded decoded = decodedReference.get();
        if (decoded == null) {
            decoded = new Decoded(reader.get());
            decodedReference = new SoftReference<>(decoded);
        }
        return decoded;
    }

    final class Decoded {
        final long[] occurrences;
        final FixedBitSet templates = new FixedBitSet(field.templates().count());
        final OrdinalSet ordinals;

        /** The number of templates before each word of {@link #templates}. */
        private final int[] ranks = new int[templates.getBits().length];

        /** The start in {@link #occurrences} of the template with each rank, and their end. */
        private final int[] starts;

        private Decoded(long[] occurrences) {
            this.occurrences = occurrences;
            starts = new int[occurrences.length + 1];
            int count = 0;
            int previous = -1;
            for (int index = 0; index < occurrences.length; index++) {
                int template = getDocument(occurrences[index]);
                templates.set(template);
                starts[count] = index;
                count += template == previous ? 0 : 1;
                previous = template;
            }
            starts[count] = occurrences.length;
            for (int word = 1; word < ranks.length; word++) {
                ranks[word] = ranks[word - 1] + Long.bitCount(templates.getBits()[word - 1]);
            }
            ordinals = Objects.requireNonNull(OrdinalSet.ofBits(templates));
        }

        boolean hasRepeats() {
            return ordinals.size() < occurrences.length;
        }

        /** Returns the index in {@link #occurrences} of the first one in the template with {@code rank}. */
        int getStart(int rank) {
            return starts[rank];
        }

        int getFrequency(int rank) {
            return starts[rank + 1] - starts[rank];
        }

        int getTemplate(int rank) {
            return getDocument(occurrences[starts[rank]]);
        }

        /** Returns the number of lower templates. {@code template} must be one of {@link #templates}. */
        int getRank(int template) {
            return ranks[template >>> 6] + Long.bitCount(templates.getBits()[template >>> 6] & ((1L << template) - 1));
        }
    }
}
