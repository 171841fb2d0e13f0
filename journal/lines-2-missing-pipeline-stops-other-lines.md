# lines-2: One line that named a missing pipeline stopped the lines behind it

The independent review of the fix of open-7 found it, with a call of `service-{{service}}`. With ids, no line behind it was ever stored. pino stopped logging.

**Cause.** Every missing pipeline counted as an operator's fault, also if the document supplied the name. Such an item with an id refused all later items, and led each retry.

**Fix.** A missing pipeline whose name is a template gives 400. An item that waits for an operator defers only later writes to the same index and id.
Held bulks follow [lines-1](lines-1-blocked-stream-loses-other-records.md).

**Cost.** Across the slices of a large bulk only the index is remembered, since the ids need not fit in memory. The order is kept by the keys of the request:
an `_index` or `_id` that the missing pipeline would set is unknown.

**Test.** In `IngestPipelineIT`: `rejectsOnlyTheLineWhoseFieldNamesAMissingPipeline` and `defersOnlyTheItemsOfAMissingPipeline`.
