# suite-2: a condition could not fill its own list

**Found by** the comparison with OpenSearch. `add` on a local `ArrayList` rejected every document.

**Cause.** A condition could change no container.

**Fix.** `Execution` records the containers that a run creates, and a condition can change those.

**Cost.** A created container counts 64 bytes toward the limit on allocations.

**Test.** `ProcessorsTest.processesDocument`; `PipelineDifferentialIT`.
