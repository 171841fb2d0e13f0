package io.seqstore.search.mapping;

/** What happens to the unmapped members of an object. */
public enum ObjectMode {
    /** They become dynamic fields. */
    DYNAMIC,
    /** {@code "dynamic": false}: they are not indexed. */
    STATIC,
    /** {@code "dynamic": "strict"}: they are not indexed, and are reported in {@code _ignored}. */
    STRICT,
    /** They become keyword fields. */
    FLATTENED,
    /** {@code "enabled": false}: no member is indexed, mapped or not. */
    DISABLED
}
