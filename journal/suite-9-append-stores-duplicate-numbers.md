# suite-9: `append` stored duplicate numbers

**Found by** the comparison with OpenSearch. `allow_duplicates: false` gave `[0.25, 0.25]`.

**Cause.** A document's number keeps its text in a raw node, which equals no parsed number.

**Fix.** `IngestDocument.isEqual` compares values, for scripts too. A scalar to which nothing is added stays one.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
