# clock-1: The clocks of half of the nodes deleted new indices

`ModelFaultIT` found it. Two of four nodes had clocks 31 and 52 minutes ahead while the other two were absent, and the policy deleted indices before their `min_age`.

**Cause.** Since [controller-2](controller-2-one-clock-deletes.md), any two clocks confirmed an age.

**Fix.** A sample needs the clocks of most registered nodes, or five of its nine. The earliest of them still decides, so all must be wrong for an early deletion.

**Cost.** While half of the nodes of a small cluster are down, its policies delete nothing and request ids do not expire.

**Test.** `LifecycleClockIT.deletesNoIndexByTheClocksOfHalfOfTheNodes`. `ModelFaultIT` is unchanged.
