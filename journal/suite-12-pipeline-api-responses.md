# suite-12: four responses of the pipeline API differed

**Found by** OpenSearch's REST tests. An empty `on_failure` and an unmatched deletion got 200, a bulk lacked `ingest_took`, and `exclude_field` was not named.

**Cause.** Each was omitted.

**Fix.** All four follow OpenSearch. A stored pipeline with an empty `on_failure` still runs. `ingest_took` is the last key, so the order that shippers search for is unchanged.

**Test.** `IngestPipelineIT.reportsTheTimeOfPipelinesAndAnUnmatchedDeletion` and `namesWhatItRefuses`.
