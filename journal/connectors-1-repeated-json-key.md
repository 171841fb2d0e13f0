# connectors-1: A repeated JSON key dropped a clause of a deletion

Found by the independent test of connectors. `_delete_by_query` with two `filter` keys deleted what only the second one matched.

**Cause.** A JSON tree keeps the last value of a key.

**Fix.** Every request body that becomes a tree is parsed with duplicate detection, as is the body of an update. Documents may still repeat keys.

**Cost.** A request with a repeated key gets 400, as in Elasticsearch.

**Test.** `DocumentApiIT.refusesRepeatedKeysExceptInDocuments`.
