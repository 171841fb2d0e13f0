# suspects-14: A pipeline's result for an upsert changed the update of an existing document

The independent check of suspected faults found it. A pipeline that dropped the `upsert` made the update a `noop`, and a default for a `doc_as_upsert` overwrote the stored value.

**Cause.** Pipelines run on the coordinator, but only the primary knows whether the document exists. The result was applied to the whole update.

**Fix.** `doc_as_upsert` becomes an unchanged `doc` and a processed `upsert`. If the pipeline drops or refuses the upsert, the update goes on without one, and the primary's
`document_missing_exception` is replaced by that `noop` or failure. Primaries of every release understand both bodies, so it needs no feature level. A get before the write would have been a race.
An `_index`, `_id` or `_routing` that the pipeline sets still moves the whole update, because the document was stored under the same keys.

**Cost.** A `doc_as_upsert` with a pipeline sends its document twice, so its body may be twice `http.max_document_size`. A dropped upsert now reaches the primary.

**Test.** `IngestPipelineIT.appliesAPipelineOnlyToTheDocumentThatAnUpdateCreates`.
