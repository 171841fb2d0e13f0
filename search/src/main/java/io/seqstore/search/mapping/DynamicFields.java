package io.seqstore.search.mapping;

import com.fasterxml.jackson.databind.JsonNode;
import io.seqstore.common.wire.WireReader;
import io.seqstore.common.wire.WireWriter;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/** The dynamic fields of an index, in path order. Immutable. A later version has every variant of an earlier one. */
public final class DynamicFields {
    public static final DynamicFields EMPTY = new DynamicFields(List.of());

    private record Content(
            List<DynamicField> fields, List<FieldMapping> containers, long pathBytes, long definitionBytes) {
        /** A path is also in the name of its multi-field. */
        long estimateBytes() {
            return 128 + 256L * fields.size() + 2 * pathBytes + definitionBytes;
        }

        static Content of(Collection<DynamicField> fields) {
            List<DynamicField> sorted = fields.stream()
                    .sorted(Comparator.comparing(DynamicField::getPath))
                    .toList();
            return new Content(
                    sorted,
                    sorted.stream()
                            .map(DynamicField::getType)
                            .filter(FieldMapping::isContainer)
                            .toList(),
                    sorted.stream()
                            .mapToLong(field -> countPathBytes(field.getPath()))
                            .sum(),
                    sorted.stream()
                            .flatMap(field -> field.variants().stream())
                            .mapToLong(FieldMapping::estimateExcessBytes)
                            .sum());
        }
    }

    private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** The most recently decoded fields of all indices. Guarded by the class. */
    private static final Queue<Content> RETAINED_CONTENTS = new ArrayDeque<>();

    private static long retainedBytes;

    private final Supplier<Content> loader;
    private volatile WeakReference<@Nullable Content> cachedContent = new WeakReference<>(null);

    /** The paths of {@code fields} must be distinct. */
    public DynamicFields(Collection<DynamicField> fields) {
        Content content = Content.of(fields);
        loader = () -> content;
    }

    /**
     * Creates fields that the garbage collector may reclaim between uses, so that idle copies and open views of any number
     * of indices fit the heap. {@code decoder} must always return equal fields.
     */
    public DynamicFields(Supplier<Collection<DynamicField>> decoder) {
        loader = () -> retainContent(Content.of(decoder.get()));
    }

    /** Soft references alone would fill the heap before they are cleared, and each full collection pauses the node. */
    private static synchronized Content retainContent(Content content) {
        while (!RETAINED_CONTENTS.isEmpty() && retainedBytes + content.estimateBytes() > MAX_RETAINED_BYTES) {
            retainedBytes -= RETAINED_CONTENTS.remove().estimateBytes();
        }
        RETAINED_CONTENTS.add(content);
        retainedBytes += content.estimateBytes();
        return content;
    }

    private Content getContent() {
        Content content = cachedContent.get();
        if (content == null) {
            content = loader.get();
            cachedContent = new WeakReference<>(content);
        }
        return content;
    }

    public static DynamicFields readFrom(WireReader reader) {
        List<JsonNode> definitions = reader.readList(input -> Mapping.readJson(input.readString()));
        return new DynamicFields(reader.readList(input -> {
            String path = input.readString();
            return DynamicField.of(
                    input.readList(_ -> FieldMapping.parseFieldOrObject(path, definitions.get(input.readVarInt()))));
        }));
    }

    /** Writes each distinct definition once. */
    public void writeTo(WireWriter writer) {
        Map<JsonNode, Integer> definitionIds = new LinkedHashMap<>();
        listVariants().forEach(variant -> definitionIds.putIfAbsent(variant.definition(), definitionIds.size()));
        writer.writeCollection(
                definitionIds.keySet(), (definition, output) -> output.writeString(definition.toString()));
        writer.writeCollection(
                getFields(),
                (field, output) -> output.writeString(field.getPath())
                        .writeCollection(
                                field.variants(),
                                (variant, _) ->
                                        output.writeVarInt(definitionIds.getOrDefault(variant.definition(), -1))));
    }

    public List<DynamicField> getFields() {
        return getContent().fields;
    }

    /** Returns the variants of all paths. The type of a path precedes its other variants and the paths below it. */
    public List<FieldMapping> listVariants() {
        List<FieldMapping> variants = new ArrayList<>();
        getFields().forEach(field -> variants.addAll(field.variants()));
        return variants;
    }

    public @Nullable DynamicField findField(String path) {
        DynamicField field = findCeilingField(path);
        return field != null && field.getPath().equals(path) ? field : null;
    }

    public List<FieldMapping> getVariants(String path) {
        DynamicField field = findField(path);
        return field == null ? List.of() : field.variants();
    }

    /** Returns false if variants of {@code earlier} are missing, which only a loss of cluster metadata causes. */
    public boolean includes(DynamicFields earlier) {
        return earlier.getFields().stream()
                .allMatch(field -> Collections.indexOfSubList(getVariants(field.getPath()), field.variants()) == 0);
    }

    /** Returns a hash of the paths and kinds of all variants, which is the same in every process. */
    public long computeHash() {
        long hash = 0;
        for (FieldMapping variant : listVariants()) {
            hash = (hash + variant.name().hashCode()) * 0x9E3779B97F4A7C15L
                    + variant.kind().name().hashCode();
        }
        return hash;
    }

    /** Returns the types that decide what happens to the paths below them, outer ones first. */
    List<FieldMapping> getContainers() {
        return getContent().containers;
    }

    long getPathBytes() {
        return getContent().pathBytes;
    }

    long getDefinitionBytes() {
        return getContent().definitionBytes;
    }

    static int countPathBytes(String path) {
        return UnicodeUtil.calcUTF16toUTF8Length(path, 0, path.length());
    }

    boolean hasPathWithPrefix(String prefix) {
        DynamicField field = findCeilingField(prefix);
        return field != null && field.getPath().startsWith(prefix);
    }

    private @Nullable DynamicField findCeilingField(String path) {
        List<DynamicField> fields = getFields();
        int low = 0;
        int high = fields.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (fields.get(middle).getPath().compareTo(path) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < fields.size() ? fields.get(low) : null;
    }
}
