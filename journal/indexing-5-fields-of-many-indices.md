# indexing-5: The distinct dynamic fields of many indices exhausted the heap

The independent tests of indexing and of stress (stress-9) found it. The caches of decoded fields were soft, but each copy's `TypeVerifier` and each open view
held its fields strongly.

Sharing the JSON definitions made both scripts pass, but only moved the limit: with names of 1,000 characters, a node with 256 MB still ended at index 93.
Softening each holder was rejected, because one search opens the views of all indices at once. `DynamicFields` itself now refers only to the compressed metadata
entries, and the most recently decoded fields stay in an eighth of the heap.
A first version used soft references. With it, the test failed now and then because a stalled thread stopped the heartbeats.
By reading, views were prepared on the shard thread, which then decoded the fields of every index in a full heap. They are now prepared on another thread.

With those fields, `_field_caps` could fill the heap, because its charge per field ignored the length of the name. It now gets 429.

Cost: a node whose fields exceed its heap decodes them repeatedly. `ManyFieldsIT.searchesIndicesWhoseDistinctFieldsExceedTheHeap` shows it.
