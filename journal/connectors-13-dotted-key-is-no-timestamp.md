# connectors-13: a document with only `@timestamp.x` has no time (no bug)

**Found by** the independent test of connectors, as a lead, and reproduced.

**Why it stays.** [estimates-2](estimates-2-object-as-timestamp.md) decided this: such a key can stand beside a readable timestamp, so it is none itself.
The document is treated like any without `@timestamp`, and `logs@default-pipeline` gives it one, which was checked. The manual now says so.
