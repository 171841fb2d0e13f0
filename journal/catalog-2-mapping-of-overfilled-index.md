# catalog-2: The fields of a restored index exhausted the heap

Found by the follow-up of a lead. An index with 100,000 dynamic fields was restored on a node with 256 MB, and `GET _mapping` ended that node.
So did the indexing, if one document had all of them.

**Cause.** The budget counted the response, but not the tree from which it is written. The limit on dynamic fields bounds that tree, but an
index keeps all fields that release 0.2.0 or a larger heap gave it.

**Fix.** The request reserves 512 bytes per field before it builds the tree, and gets 429 without them. Dropping fields at the restore was rejected,
because it changes the results of searches. A restore of more than one field per 4 KB of heap gets 400 before it creates anything; one document
with 65,000 fields was indexed with 256 MB.

**Cost.** Such a snapshot needs a larger heap, even if no document has all its fields.

**Wrong guesses.** Nodes with 256 MB that 0.2.0 had filled until they crashed started, counted every document and deleted an index: with 145,000 fields in one
index, with 73 indices of 1,000 long names, and with 29 indices of random names.

**Test.** `ManyFieldsIT.survivesARestoreFromALargerHeap`.
