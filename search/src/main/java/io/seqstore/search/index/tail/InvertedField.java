package io.seqstore.search.index.tail;

import io.seqstore.search.index.format.OccurrenceList;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** All terms and postings of one field. A term is named by the lowest of its ids. Not thread-safe. */
final class InvertedField {
    /** The slots, the list and the entries in the arrays, and what sorting takes. */
    private static final int BYTES_PER_ID = 96;

    /** A list is at least half full. */
    private static final int BYTES_PER_OCCURRENCE = 2 * Long.BYTES;

    private final LongConsumer budget;

    /** The latest version that is covered. */
    private FieldTokens field;

    /** An open-addressing table of each term's lowest id plus one. It is at most half full. */
    private int[] slots = new int[16];

    private int[] lowestIds = new int[0];

    /** By id. The ids of one term share a list. */
    private OccurrenceList[] lists = new OccurrenceList[0];

    /** The terms with an id below {@link #sortedIdLimit}, in term order. The array is replaced, never changed. */
    private int[] sortedIds = new int[0];

    private int sortedIdLimit;

    /** @param budget receives the bytes of each extension before it is made. If it throws, this object is unchanged. */
    InvertedField(FieldTokens field, LongConsumer budget) {
        this.budget = budget;
        budget.accept(estimateBytes(field, 0, 0));
        this.field = field;
        addTerms(0);
        addValues(0);
    }

    /** Does nothing for an earlier version. */
    void extendTo(FieldTokens version) {
        FieldTokens previous = field;
        if (version.getValueCount() > previous.getValueCount()) {
            budget.accept(estimateBytes(version, previous.terms().idCount(), previous.getValueCount()));
            field = version;
            addTerms(previous.terms().idCount());
            addValues(previous.getValueCount());
        }
    }

    OccurrenceList findList(BytesRef term) {
        int id = slots[findSlot(term)] - 1;
        return id < 0 ? new OccurrenceList() : lists[id];
    }

    OccurrenceList getList(int id) {
        return lists[id];
    }

    /** Later versions only append to the result. */
    int[] getLowestIds() {
        return lowestIds;
    }

    /** Returns the terms with an id below {@code idLimit}, in term order. Only the new ones are sorted. */
    int[] getSortedIds(int idLimit) {
        if (idLimit < sortedIdLimit) {
            return Arrays.stream(sortedIds).filter(id -> id < idLimit).toArray();
        }
        BytesRef left = new BytesRef();
        BytesRef right = new BytesRef();
        int[] newIds = IntStream.range(sortedIdLimit, idLimit)
                .filter(id -> lowestIds[id] == id)
                .boxed()
                .sorted((first, second) -> field.readTerm(first, left).compareTo(field.readTerm(second, right)))
                .mapToInt(Integer::intValue)
                .toArray();
        int[] merged = new int[sortedIds.length + newIds.length];
        int start = 0;
        for (int index = 0; index < newIds.length; index++) {
            int end = -field.searchTerm(sortedIds, start, field.readTerm(newIds[index], left)) - 1;
            System.arraycopy(sortedIds, start, merged, start + index, end - start);
            merged[end + index] = newIds[index];
            start = end;
        }
        System.arraycopy(sortedIds, start, merged, start + newIds.length, sortedIds.length - start);
        sortedIds = merged;
        sortedIdLimit = idLimit;
        return merged;
    }

    /** Values that share a text each get its occurrences, so the result can far exceed the size of the tail. */
    private static long estimateBytes(FieldTokens version, int firstId, int firstValueIndex) {
        long occurrenceCount = 0;
        for (int valueIndex = firstValueIndex; valueIndex < version.getValueCount(); valueIndex++) {
            int text = version.getTextIndex(valueIndex);
            occurrenceCount += version.getTextStart(text + 1) - version.getTextStart(text);
        }
        return (long) BYTES_PER_ID * (version.terms().idCount() - firstId) + BYTES_PER_OCCURRENCE * occurrenceCount;
    }

    private void addTerms(int firstNewId) {
        int idCount = field.terms().idCount();
        lowestIds = ArrayUtil.grow(lowestIds, idCount);
        lists = ArrayUtil.grow(lists, idCount);
        boolean rehashes = 2 * idCount > slots.length;
        slots = rehashes ? new int[4 * Integer.highestOneBit(idCount)] : slots;
        BytesRef term = new BytesRef();
        for (int id = rehashes ? 0 : firstNewId; id < idCount; id++) {
            int slot = findSlot(field.readTerm(id, term));
            slots[slot] = slots[slot] == 0 ? id + 1 : slots[slot];
            if (id >= firstNewId) {
                lowestIds[id] = slots[slot] - 1;
                lists[id] = lowestIds[id] == id ? new OccurrenceList() : lists[lowestIds[id]];
            }
        }
    }

    /** Returns the slot of {@code term}, or the empty one that it would take. The hash has a random seed. */
    private int findSlot(BytesRef term) {
        BytesRef candidate = new BytesRef();
        int slot = term.hashCode() & (slots.length - 1);
        while (slots[slot] != 0 && !field.readTerm(slots[slot] - 1, candidate).bytesEquals(term)) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    private void addValues(int firstValueIndex) {
        int[] tokens = field.tokens();
        for (int valueIndex = firstValueIndex; valueIndex < field.getValueCount(); valueIndex++) {
            int document = field.documents().getDocument(valueIndex);
            int text = field.getTextIndex(valueIndex);
            int end = field.getTextStart(text + 1);
            int position = 0;
            for (int index = field.getTextStart(text); index < end; index++) {
                if (tokens[index] >= 0) {
                    lists[tokens[index]].addOccurrence(OccurrenceList.encode(document, position));
                }
                position = FieldTokens.advancePosition(position, tokens[index]);
            }
        }
    }
}
