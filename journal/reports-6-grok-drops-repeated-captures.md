# reports-6: grok dropped repeated captures

**Found by** the independent test of field types and dates. `%{IP:hop}, %{IP:hop}` stored one address.

**Cause.** `Grok.extractFields` skipped a field that it had set, as OpenSearch does.

**Fix.** It appends, as Elasticsearch's `GrokCaptureExtracter` and our ES|QL do.

**Test.** `ProcessorsTest.processesDocument`.
