package io.seqstore.node.search.idle;

import com.github.benmanes.caffeine.cache.Interner;
import io.seqstore.common.metadata.ClusterMetadata;
import io.seqstore.common.metadata.IndexMetadata;
import io.seqstore.common.metadata.MappingVersion;
import io.seqstore.node.fields.MappedFieldsReader;
import io.seqstore.search.query.field.TimeFilter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Groups indices by the types that they give to the fields of a search. All values are interned, and compared by identity. */
final class IndexSchemas {
    /** A dashboard has a few distinct lists of fields. */
    private static final int MAX_CACHED_CLASS_COUNT = 16;

    private static final Interner<List<String>> FIELD_LISTS = Interner.newWeakInterner();
    private static final Interner<TypeClass> CLASSES = Interner.newWeakInterner();
    private static final Interner<Schema> SCHEMAS = Interner.newWeakInterner();

    /** The indices that agree on the types of {@code fields} and of the timestamp. */
    record TypeClass(List<String> fields, List<Object> types) {}

    /** The explicit and dynamic fields of the indices that share them. */
    static final class Schema {
        private final List<MappingVersion> mappings;
        private final String dynamicFields;

        /** The newest first. */
        private volatile TypeClass[] classes = {};

        private Schema(ClusterMetadata metadata, IndexMetadata index) {
            mappings = index.mappings();
            dynamicFields = MappedFieldsReader.getEncodedFields(metadata, index.indexId());
        }

        /** @param fields the result of {@link #internFields} */
        @SuppressWarnings("ReferenceEquality")
        @Nullable
        TypeClass findClass(List<String> fields) {
            for (TypeClass typeClass : classes) {
                if (typeClass.fields == fields) {
                    return typeClass;
                }
            }
            return null;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Schema schema
                    && mappings.equals(schema.mappings)
                    && dynamicFields.equals(schema.dynamicFields);
        }

        @Override
        public int hashCode() {
            return 31 * mappings.hashCode() + dynamicFields.hashCode();
        }
    }

    private IndexSchemas() {}

    static List<String> internFields(List<String> fields) {
        return FIELD_LISTS.intern(fields);
    }

    static Schema getSchema(ClusterMetadata metadata, IndexMetadata index) {
        return SCHEMAS.intern(new Schema(metadata, index));
    }

    /** Computes the class of {@code index}, and caches it in its schema. This can decode the fields of the index. */
    static TypeClass computeClass(ClusterMetadata metadata, IndexMetadata index, List<String> fields) {
        TypeClass typeClass = CLASSES.intern(new TypeClass(
                fields, TimeFilter.describeTypes(MappedFieldsReader.getCatalog(metadata, index), fields)));
        Schema schema = getSchema(metadata, index);
        schema.classes = Stream.concat(Stream.of(typeClass), Stream.of(schema.classes))
                .limit(MAX_CACHED_CLASS_COUNT)
                .toArray(TypeClass[]::new);
        return typeClass;
    }
}
