# fourteenth-2: the fix of twelfth-6 missed the longest lines

**Found by** the independent test of the last corrections. The reported line of 650 kB still got 400, because its script had not been rerun.

**Cause.** A document that needs over three quarters of the limit kept its 413, although it can fit alone.

**Fix.** After earlier outputs, every such refusal is a 429. The resend gets the final answer.

**Test.** The second case of `HeldBulkMemoryIT.longLineWaitsUntilTheOutputsBeforeItAreStored`, written with the fix, and the finder's script.
