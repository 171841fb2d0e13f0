# suite-8: `require_alias` refused a write that a pipeline sends to an alias

**Found by** OpenSearch's REST tests. It got 404 for the name in the request.

**Cause.** The target failed before its pipeline ran.

**Fix.** A target that fails `require_alias` or `require_data_stream` still runs its first pipeline: that of the request, the index or the template. Items that stay get the 404, and no index is created.

**Test.** `IngestPipelineIT.appliesRequireAliasToTheFinalTarget`.
