# connectors-14: the Java client could not parse a `random_sampler`

**Found by** the independent test of connectors, as a lead. Client 8.19 failed with "Property name 'seed' is not in the 'type#name' format".

**Cause.** With `typed_keys`, the prefix was `sampler`, whose result has no `seed`. Elasticsearch writes `random_sampler`.

**Fix.** That prefix. The client returns the result as a custom aggregate.

**Test.** `JavaClientEndpointsIT.decodesARandomSample`.
