# suite-3: listed methods rejected valid documents

**Found by** the comparison with OpenSearch. `anyMatch` failed on an element after its match, and `keySet().remove` on every document.

**Cause.** A stream was an eager list, and only some methods took the view of a map.

**Fix.** Streams are Java's, and a lambda keeps the frame that created it. Views can be stored, printed and removed from. The review also found that `list.collect(lambda)` ignored its lambda,
that `contains` took 1.0 for 1, that lists with equal decimals were unequal, and that NaN exceeded every number.

**Cost.** A stored `keySet()` is a copy, whereas that of Painless follows later changes of its map.

**Test.** `ProcessorsTest.runsScript`; `PipelineDifferentialIT`.
