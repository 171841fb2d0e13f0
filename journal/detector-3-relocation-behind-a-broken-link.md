# detector-3: A relocation never ended if its broken link was attributed to the primary's node

**Found by** the independent check of client histories. A drain stayed at one remaining copy under green health, although a healthy node was free.

**Cause.** A relocation ended only if the target's node was impaired, and a single bad link is attributed to one end.

**Fix.** A relocation target that its primary reports as unreachable counts as impaired too, like a new copy of a shard that refuses writes. The relocation ends, and the next round selects another node.

**Test.** `ControllerStateMachineTest.drainLeavesATargetBehindALinkThatIsAttributedToThePrimary`.
