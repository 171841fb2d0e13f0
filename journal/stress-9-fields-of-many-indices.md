# stress-9: The dynamic fields of many indices crashed the node

The independent test of stress found it, also with long names and with one `_count` over all indices. It has the cause, the fix and the test of
[indexing-5](indexing-5-fields-of-many-indices.md).

The compressed fields were unbounded too: the limit on the metadata exempts them, because their writes are already acknowledged. Existing indices with long random names could thus
end the controllers. Past 1/64 of the heap, new paths are now indexed as past the field limit, so they stay searchable, and get types once indices are deleted.
`ManyFieldsIT.searchesIndicesWhoseFieldNamesExceedTheMetadataLimit` shows it. Cost: one index's names can then deny sorts and aggregations on the new fields of others.
