# shippers-10: scripts ignored `_index`, and failed on integer keys and `.empty`

**Found by** the independent test of shippers and pipelines. `ctx.put('_index', 'errors')` wrote to the original index.

**Cause.** The parser recognized only the spelling `ctx._index`. Maps had only string keys, and a dot knew no getter.

**Fix.** `Execution.selectMap` decides at each access. A key names metadata if it is, by identity, a string of the script or its `params`, so a log line still cannot choose its index.
Other scalar keys get a reserved member name, and a script that leaves one in the document fails. `.empty` and `.message` call their getters.

**Cost.** `ctx.empty` no longer read a field of that name, until second-2.

**Test.** `ProcessorsTest.runsScript`; `PipelineDifferentialIT`. The earlier row that expected a literal in a variable to miss the metadata now takes the key from the document.
