# indexing-5: The distinct dynamic fields of many indices exhausted the heap

The independent tests of indexing and of stress (stress-9) found it. The caches of decoded fields were soft, but each copy's `TypeVerifier` and each open view
held its fields strongly.

Sharing the JSON definitions made both scripts pass, but only moved the limit: with names of 1,000 characters, a node with 256 MB still ended at index 93.
Softening each holder was rejected, because one search opens the views of all indices at once. `DynamicFields` itself now refers only to the compressed metadata
entries, and the most recently decoded fields stay in an eighth of the heap.
A first version used soft references. They filled the heap before they were cleared, and the test failed now and then because the node missed its heartbeats.

With those fields, `_field_caps` then filled the heap until the node missed its heartbeats, because its charge per field ignored the length of the name. It now gets 429.

Cost: a node whose fields exceed its heap decodes them repeatedly. `ManyFieldsIT.searchesIndicesWhoseDistinctFieldsExceedTheHeap` shows it.
