# suspects-16: a conditional did not promote its branches

**Found by** the independent test of suspected faults. `(c ? 1 : 0.5) / 2` stored 0.

**Cause.** The interpreter had no static types.

**Fix.** Expressions have a `StaticType`. Promoting whenever a branch is a decimal would be wrong too: in OpenSearch 3.5, a `def` branch prevents it, and so does a target type.
`ctx.r = c ? 1 : 0.5` stores 1, but `ctx.m.r = c ? 1 : 0.5` stores 1.0, and both now agree. A compound assignment keeps its target's type, so `ctx.count += 0.5` leaves an integer unchanged.

**Cost.** A script that relied on `+=` to make an integer a decimal had to start with a decimal, so second-2 reverted that part.

**Test.** `ProcessorsTest.runsScript`; `PipelineDifferentialIT`.
