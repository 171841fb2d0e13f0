# partition-3: A broken link that was attributed to the primary's node left a shard red

**Found by** the independent test of partitions and disks. With one replica cut off and the other stopped, no extra copy was built on the free nodes.

**Cause.** A bad link is attributed to one of its ends, and only that node's out-of-sync copies counted as unavailable.

**Fix.** The out-of-sync replicas of that node's primaries count as unavailable too. Of the new copies only the first does, so extra copies cause no further ones.

**Wrong guess.** That one link is broken. The independent check of the fix had the extra copy placed behind a second one (placement-2). The node of a new copy
is now marked as impaired too, while its shard refuses writes and the primary reports that link.

**Rejected.** A handoff away from that node needs another in-sync copy, which such a shard lacks.

**Cost.** A replica that is only catching up from such a primary can get an extra copy that is then dropped.

**Test.** `ControllerStateMachineTest.copyBehindABrokenLinkOfThePrimaryGetsOneExtraCopy` and `extraCopyBehindASecondBrokenLinkOfThePrimaryGetsAnother`.
