# streams-4: A template for plain indices took over existing data streams

The independent test of the catalog found it. A stream from the built-in template took the deleting policy of a later template without `data_stream`, and lost 100 of 200 lines.

**Cause.** A rollover took whichever template matched the name. Only streams of stored templates were protected, by a check of new composable templates.

**Fix.** An existing stream takes the matching template with `data_stream` of highest priority, or else the built-in one. Refusing the template was rejected: it would need a check at each way that a template or stream can arrive, and
repairs no cluster that already has both.

**Cost.** None. Backing indices that already have such a policy keep it.

**Test.** `ExpiryPlannerTest.templateForPlainIndicesLeavesAStreamAlone`.
