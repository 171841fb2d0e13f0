# placement-1: `safe_to_stop` was wrong at either end of a broken link

**Found by** the independent test of placement, in its check of the fix of partition-5. With the link between two followers dropped, both called it safe to stop the leader. The stop lost the quorum.

**Cause.** `VoterLinks` took every failed request to mean that the voter reaches all others, also the failure that the broken link itself caused.

**Fix.** That holds only for the refusal of the request by a controller of 0.2.0.

**Test.** `ControllerLinkIT.controllersThatCannotReachEachOtherKeepNoQuorum`, which also asks a follower.
