# connectors-7: the Java client truncated the keys of `rare_terms`

**Found by** the independent test of the clients and connectors. It read 1.5 and 1.75 as 1.

**Cause.** The typed key was `lrareterms` for every number, since Elasticsearch has no such aggregation of decimals.

**Fix.** Decimals have the typed key `dterms`, whose buckets have the same form.

**Test.** `JavaClientEndpointsIT.decodesTheDecimalKeysOfRareTerms`, which failed before.
