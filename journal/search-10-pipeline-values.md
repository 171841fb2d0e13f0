# search-10: Pipeline aggregations returned wrong values

The independent test of search found it. Pipelines edit rendered JSON, where an unknown name looked like a gap and a repeated key replaced the first.

`PathScope` now resolves each path against the request, which also finds names with dots. `ResultTree` refuses repeated names with a 400. Pipelines run depth first, and keyed buckets
have their key while they run. Splitting at the last dot was rejected because it breaks `latency.99.9`. `PipelineTest` shows it.
