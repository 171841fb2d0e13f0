# known-35: A corrupt vote on most controllers can need `recover-metadata`

**Found by** the check of the controller and the upgrade (394). It stays open. It needs corruption on most controllers at once, and a data
node that is down or was rebooted; otherwise the controllers continue by themselves. The command then loses nothing.

**Cause.** Votes and entries share one file, and a corrupt frame does not show which of them it held. If it held an entry, continuing could
lose a committed change, so this format allows no fix.

**Considered.** The length of the frame is no evidence, since names and entries vary in length. A separate file for the vote, as in 0.1.0,
would tell the two apart. It needs a new format, and a second fsync in each election, and would remove the command only where every corrupt byte
hits a vote, which is a few bytes of a log that is rewritten at each start. It was not built.

**Test.** `RaftGroupTest.corruptVoteOnMostVotersNeedsNoApproval`, expected to fail.
