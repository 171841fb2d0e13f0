# registration-2: An old image is promoted while the only controller that heard a later position is unreachable

The independent test of the fix of rebuild-2 found it. A node without replicas acknowledged writes while it and one controller were cut off. It then rebooted from a 12 s old
image and reached only the other controllers. Health was green with 100 of 1,100 documents.

**Cause.** A silent controller counts as having heard nothing. This is a case of known-1.

**Open.** No fix was tried. Waiting for every controller would keep each rebooted node out while one controller is down. Stopping the shard
once that controller returns would report the loss, but not prevent it.

**Test,** expected to fail: `ControllerScenarioTest.imageBehindAPositionThatOnlyAnUnreachableFollowerHeardIsNotPromoted`.
