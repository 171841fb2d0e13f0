# placement-2: The extra copy of a red shard was placed behind a second broken link

**Found by** the independent test of placement, in its check of the fix of partition-3. The primary could reach neither one replica nor one free node, and the other replica stopped.
The shard stayed red for the whole 90 s, although another node was free and reachable.

**Cause.** A new copy was never suspected while an earlier reachable copy was out of sync, so it counted as available until the delayed timeout.

**Fix.** The node of a new copy is marked as impaired too, while its shard refuses writes and the primary reports that link.

**Test.** `ControllerStateMachineTest.extraCopyBehindASecondBrokenLinkOfThePrimaryGetsAnother`.
