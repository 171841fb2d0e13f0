# controller-15: A voter removal got 400 but took effect

**Found by** the independent test of the controllers. A controller restarted during the call.

**Cause.** The resent request was validated again.

**Fix.** A request that changes nothing skips the check of the majority.

**Test.** `ControllerClusterTest.repeatedVoterRemovalIsNotRefused`.
