# partition-3: A broken link that was attributed to the primary's node left a shard red

**Found by** the independent test of partitions and disks. With one replica cut off and the other stopped, no extra copy was built on the free nodes.

**Cause.** A bad link is attributed to one of its ends, and only that node's out-of-sync copies counted as unavailable.

**Fix.** The out-of-sync replicas of that node's primaries count as unavailable too. Of the new copies only the first does, so extra copies cause no further ones.

**Wrong guess.** That only one link is broken: see [placement-2](placement-2-extra-copy-behind-a-broken-link.md).

**Rejected.** A handoff away from that node needs another in-sync copy, which such a shard lacks.

**Cost.** A replica that is only catching up from such a primary can get an extra copy that is then dropped.

**Test.** `ControllerStateMachineTest.copyBehindABrokenLinkOfThePrimaryGetsOneExtraCopy`.
