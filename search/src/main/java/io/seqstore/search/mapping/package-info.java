/**
 * What is indexed. A {@link io.seqstore.search.mapping.Mapping} is the explicit, cluster-wide part. A {@link
 * io.seqstore.search.mapping.FieldCatalog} adds the dynamic fields that one shard's documents introduced.
 */
package io.seqstore.search.mapping;
