# connectors-8: documents of tiny nested objects ended a node in a pipeline

**Found by** the independent test of the clients and connectors. Four connections sent documents of 5.4 MB through `set` with `copy_from`, and exhausted a heap of 1 GB in 2 of 4 runs.

**Cause.** A tree was reserved at 16 times its text, but `{"a":{"a":...}}` takes over 30 times. Its copy was not reserved at all.

**Fix.** `Json.estimateTreeBytes` also counts the objects and arrays of the text. Pipelines, all JSON request bodies and the values that a search extracts from a source use it. `set`, `json` and scripts reserve the containers that they add.

**Cost.** One more pass over each such text, and a request of tiny objects reaches 413 sooner.

**Test.** `IngestPipelineIT.reservesTheTreeOfTinyNestedObjects`, both cases of which failed before.
