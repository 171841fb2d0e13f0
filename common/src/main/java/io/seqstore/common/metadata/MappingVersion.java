package io.seqstore.common.metadata;

/**
 * Everything changeable that decides how a document is indexed. Each batch names a version, so all copies apply the same.
 *
 * @param fieldLimit the value of {@code index.mapping.total_fields.limit}
 */
public record MappingVersion(String mappingJson, int fieldLimit) {
    /** Mappings are interned because the indices of one template have equal ones. */
    public MappingVersion {
        mappingJson = mappingJson.intern();
    }

    public static MappingVersion of(String mappingJson, IndexSettings settings) {
        return new MappingVersion(mappingJson, settings.get(IndexSettings.TOTAL_FIELDS_LIMIT));
    }
}
