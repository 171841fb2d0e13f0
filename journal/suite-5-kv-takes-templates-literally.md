# suite-5: `kv` took templates as names

**Found by** OpenSearch's REST tests. It stored a field named `{{{service}}}`.

**Cause.** `field` and `target_field` were not compiled as templates.

**Fix.** They are, and so is `locale` of `date`. An empty target is the root, and an empty `include_keys` keeps no key.

**Cost.** A templated `locale` looks up its formats for each document.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
