# second-1: a pipeline of 0.4.0 no longer compiled

**Found by** the independent test of the fixes, before the release. After the restart on 0.5.0, each write through `CISCOTIMESTAMP` or the separator `},{` got 429.

**Cause.** The fix of shippers-8 lost two grok names, and that of shippers-7 moved separators to Java's stricter syntax.

**Fix.** Both names are back. `COMMONAPACHELOG_DATATYPED` is now `COMMONAPACHELOG`; the definition of 0.4.0 had a reference that was never expanded, so it matched no real line.
Separators run on Joni again. `Separator` translates the escapes, anchors and flags that mean something else in Java, and compiles the original if the translation is invalid.
The first translation wrote `\u180e` in a class, and Joni then split at `e`; it now writes `\x{180e}`.

**Cost.** A few rare constructs keep Oniguruma's meaning; docs/ingest.md lists them.

**Test.** `SeparatorTest` compares with `Pattern.split` on random texts; `ProcessorsTest.processesDocument`.
