# lines-3: A large update got 413 in an index with a pipeline

The independent review of the fix of suspects-14 found it: an update of 3.6 MB failed on an idle node that allows documents of 4 MiB.

**Cause.** That fix copied the tree of a `doc_as_upsert`, and reserved 32 times the size of every update for it.

**Fix.** The unchanged `doc` is kept as JSON text, and the pipeline gets the only tree. An update reserves 18 times its size.
Reserving the copy only for `doc_as_upsert` would have left the 413 for those.

**Cost.** A `doc_as_upsert` is validated once more.

**Test.** `IngestPipelineIT.appliesALargeUpdate`.
