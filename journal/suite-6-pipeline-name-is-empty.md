# suite-6: a pipeline's name was empty in templates

**Found by** OpenSearch's REST tests. `_ingest.pipeline` and `_ingest.on_failure_pipeline` inserted nothing.

**Cause.** Neither was set.

**Fix.** A pipeline runs with its name. The failure of a called pipeline keeps its own processor, tag and message, which the handler of the call sees.

**Test.** `ProcessorsTest.describesTheProcessorThatFailedInACalledPipeline`; `PipelineDifferentialIT`.
