# second-5: a new pipeline failed on nodes of 0.4.0

**Found by** the independent test of the fixes, before the release. A pipeline with `TAI64N` was stored at level 3, and nodes of 0.4.0 then rejected its lines with 400.

**Cause.** The options that 0.5.0 added had no feature level.

**Fix.** `CatalogLevels` refuses new date formats, a templated locale, new grok names and separators that compile only after translation.
Scripts are not checked: a condition that assigns to an element of its own list or map compiles only on 0.5.0, and is still accepted.

**Cost.** One pass over a pipeline when it is stored.

**Test.** `PipelineLevelsTest`.
