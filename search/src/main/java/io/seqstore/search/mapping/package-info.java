/**
 * What is indexed. A {@link io.seqstore.search.mapping.Mapping} is what a user defined. A {@link
 * io.seqstore.search.mapping.MappedFields} adds the dynamic fields that the documents of the index introduced.
 */
package io.seqstore.search.mapping;
