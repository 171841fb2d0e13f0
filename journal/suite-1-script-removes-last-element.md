# suite-1: a script removed the last element for an absent one

**Found by** the comparison with OpenSearch. `tags.remove(tags.indexOf(x))` removed the last tag.

**Cause.** Methods counted a negative index from the end.

**Fix.** Only brackets do.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
