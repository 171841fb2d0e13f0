# rebuild-2: An old image was promoted although a follower had heard a later position

**Found by** the independent check of the change for known-1. A node and one controller follower were cut off together, and the node then restarted from a 12 s old image. Health was green, and 1,000 acknowledged documents were missing.

**Cause.** The follower submitted positions once a second, and only for nodes that its stale metadata showed as absent. The registration came first.

**Fix.** Before it registers, a node asks each controller for the highest position of its previous incarnation, and commits that. The node asks, and not the leader, because the follower may still be cut off from the leader.

**Limit.** A controller that runs 0.2.0, has restarted, or does not answer within 1 s contributes nothing (known-1).

**Cost.** One request type. A silent controller delays each registration by 1 s.

**Test.** `ControllerScenarioTest.imageBehindAPositionThatOnlyACutOffFollowerHeardIsNotPromoted`.
