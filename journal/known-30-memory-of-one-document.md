# known-30: Field scans exhausted the heap

The documented limit of one document beyond `indexing.memory_limit` did not crash a node. With 256 MB, eight concurrent documents of up to 2 MB were indexed in each of seven
shapes: distinct tokens, repeated tokens, arrays of numbers and of strings, names, flattened keys and objects.

The heap histogram of that run showed 2 KB per cached name past the field limit, where the parser charged 400 bytes. A refresh scans each shard with a parser of its own, on as many
threads as there are processors. One bulk of 48 documents with 11,000 names to 32 shards then ended a node with 32 processors. Four earlier tries passed, because the harness gives a node two.

The parser now charges those names, and a node runs only as many scans as it has indexing threads. `ManyFieldsIT.scansManyShardsWithManyNamesOnManyProcessors` shows it.
Cost: on a small heap, more scans can miss the second within which their values count as the first.
