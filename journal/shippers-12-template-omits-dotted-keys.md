# shippers-12: a template inserted nothing for a dotted key

**Found by** the independent test of shippers and pipelines. `app-{{{service.name}}}` chose the index `app-` for ECS loggers.

**Cause.** Only nested members were followed.

**Fix.** A top-level key with the whole name comes first, as in Mustache. The library itself would need an object handler for JSON trees and a bounded writer, which is more code than the variables that are supported.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
