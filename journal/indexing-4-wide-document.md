# indexing-4: One acknowledged document ended every copy's node

The independent test of indexing found it: 200,000 string fields in 2.7 MB, under a field limit of 200,000 and 512 MB of heap.
Every path with a type has two field builders, encoders, a proposal, a catalog entry and an entry in the segment's field directory.
That is about 5 KB by estimate, outside every budget, and a document cannot be split between segments.

- A node gives types to at most one path per 16 KB of its heap. Further paths are indexed as those past the field limit, which need no heap
  per path: queries find them, and sorts and aggregations get 400. The document is neither refused nor lost.
- A segment builder counts its fields, so many small documents with new fields end a segment in time.
- Proposals share their definitions, and equal proposals of several shards share one field.

Rejected: a 400 for a high limit, because templates set such limits without having the fields. Making each field cheaper was estimated, not built:
with deferred builders, the field directory, the proposals and the catalog of 200,000 paths still need about 400 MB.

Cost: the bound is each node's own. A node with a smaller heap than the others still has to index the types that they decide.
`ManyFieldsIT.indexesADocumentWithMoreFieldsThanTheHeapCanType` shows it.
