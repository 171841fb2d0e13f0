# known-1: An image from a node's last second passes as current

**Found by** the design of the promotion rules (320), as their remainder. **Fixed in 0.4.0** for a single image; see the last section.

**Why no fix is possible.** Take two runs that are equal until the image is taken. In the first, the power fails at that moment. In the second, one more
write is acknowledged, the power fails, the image is restored and the other copies are erased. Afterwards every disk and every controller holds the same
bytes in both. P1 requires the promotion in the first run, and it loses a write in the second. Only a record of each acknowledgment outside the copies tells
them apart. That is one more replica, and on the controllers it would put them on the write path and end writes without a quorum.

**Considered.** Asking an operator whenever the only candidate left has no final position. No disk has the write, so that would report the risk but save nothing. It would
also stop every shard without replicas after each power loss.

**What was narrowed.** The case needs every other candidate to be gone. A copy with a read error no longer counts as gone (known-36), and a lost newest log
file no longer makes a disk such an image (core-3).

That argument assumes that the controllers keep what they have heard, but only the leader committed the positions in heartbeats. For a node that was cut off from
the leader alone, an image from the whole partition passed. Now each controller submits, once a second, the uncommitted position of every absent node. It uses an
existing command, so a leader of 0.2.0 accepts it. The cost is up to one log entry a second from each follower, while such a node writes.

**Test.** `EvidenceScenarioTest` covers each case in which some evidence survives, and
`ControllerScenarioTest#imageBehindAPositionThatOnlyFollowersHeardIsNotPromoted` the partition.

## Release 0.4.0: no promotion of a last unproven copy

**Wrong guess.** "No disk has the write, so asking an operator saves nothing." The other disks are often only unmounted or misplaced, and a silent loss under green health is
worse than a red shard. The brief promises that the write survives, not that the shard starts by itself.

**Fix.** `PrimarySelector` promotes a copy without a final position only if a second candidate was compared with it. Otherwise `promote-stale` starts a new history
from it, so a copy that returns later is detached instead of being mixed with it (review-3). A sole candidate has the conditions of registration-2 and leads-3.

**Declared losses.** A removed node's copy leaves the candidate list, so the survivor would pass as a sole candidate. A mark in the shard's metadata would have needed
feature level 3. Instead, the removal keeps that last copy assigned, which needs no state and also works during an upgrade.

**What remains.** Two undetected images that are compared only with each other, and the image of a sole candidate from after the last heartbeat that a running controller
received. The argument above holds for both. `KnownLimitScenarioTest#twoImagesFromTheLastSecondArePromotedIfNoOtherCandidateIsLeft` asserts the first.

**Cost.** An operator after a power loss plus the loss of all other disks: 90 of 3,000 simulator seeds. An image was still promoted in 73 of the 3,000.

**Test.** `EvidenceScenarioTest#imageThatIsTheOnlyCandidateLeftIsNotPromoted`, `#imageIsNotPromotedWhenTheOtherNodesAreDeclaredLost` and
`PromotionIT#lastRebootedCopiesWaitForAnOperatorWhoPromotesThemAllAtOnce`. The simulator now reports an image that is promoted without a comparison.
That rule failed twice in 34,000 seeds (3010783, 4001188), wrongly: one log entry admitted a running copy and promoted it, and the checker looked only at the earlier candidates. The same mistake
had silently ended such a run's checks before. They now continue, and pass.
