# registration-2: An old image is promoted while the only controller that heard a later position is unreachable

The independent test of the fix of rebuild-2 found it. A node without replicas acknowledged writes while it and one controller were cut off. It then rebooted from a 12 s old
image and reached only the other controllers. Health was green with 100 of 1,100 documents.

**Cause.** A silent controller counts as having heard nothing. This is a case of known-1.

**Fix.** With other candidates, the rule of known-1 covers it. A sole candidate waits until every controller has answered the position query. The node registers at once,
keeps asking the silent controllers, and commits the result. Each controller keeps the position of one earlier incarnation for that. It needs feature level 3.

**Rejected.** Waiting for every controller before the registration would keep each rebooted node out while one controller is down. Deciding once, at the registration, would
need an operator after nearly every power loss of a whole cluster, because two controllers of three are enough to register and the third may still boot.

**Limit.** A controller that has restarted answers that it received nothing. A node that restarts before the last answer needs an operator, since the position to compare with is gone.

**Test.** `SoleCandidateScenarioTest`, and `ControllerScenarioTest.imageBehindAPositionThatOnlyAnUnreachableFollowerHeardIsNotPromoted`.
