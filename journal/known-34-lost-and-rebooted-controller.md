# known-34: One lost and one rebooted controller of three leave no quorum

**Found by** the review of the documented limits. It stays open, as does the same wait of shards in leads-13.

**Why no safe fix is possible.** A is lost, B has rebooted, and C runs. In one run B's disk is intact. In another, C was cut off, A and B
committed a change that A acknowledged to its client, and B booted from an earlier image. B and C are in the same state in both, so a rule that
resumes in the first loses a confirmed change in the second. Only an operator knows which run it is.

| Considered | Why it fails |
|---|---|
| Data nodes prove that they saw nothing later, as after the loss of most disks | That rule hears from all voters. A silent A may still lead, and commit with B's forgotten acknowledgment. Where A or B also holds data, it has no proof either. |
| A stopping controller leaves its final position with its peers | B can run again with A alone, and the image hides that from C. If every start had to tell C, a plain restart would need all three. |
| A timer | It is no evidence. It remains available as `cluster.controller_rejoin_timeout`. |

**Narrowed by** backup-6, which ended the wait for a removed controller.

**Test.** `RaftGroupTest.oneLostAndOneRebootedVoterOfThreeElectNoLeader` asserts the stated limit.
