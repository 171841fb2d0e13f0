# known-35: A corrupt vote on most controllers can need `recover-metadata`

**Found by** the check of the controller and the upgrade (394). It needs corruption on most controllers at once, and a data
node that is down or was rebooted; otherwise the controllers continue by themselves. The command then loses nothing.

**Cause.** Votes and entries share one file, and every corrupt frame counted as a lost entry.

**Fix.** A frame without entries is determined by its term and vote. The reader encodes each for the next 100 terms, and accepts the one
whose header, with its length and checksum, or whose whole body equals the stored bytes. The format is unchanged.

**Wrong guess.** That this format allowed no fix, since the length of a frame is no evidence. Its checksum is.

**Still open.** Damage to both parts, as from a bad sector, leaves nothing that tells a vote from an entry. A separate file for the vote would not help:
the sector that takes its place in the log holds entries. The vote that begins a recovery's million of terms is not rebuilt either.

**Test.** `RaftGroupTest.corruptVoteOnMostVotersNeedsNoApproval`, `RaftDirectoryTest.voteWithAnyFlippedBitIsRebuiltAndLaterEntriesAreKept`.
`RaftGroupTest.voteWithACorruptHeaderAndBodyOnMostVotersNeedsAnApproval` asserts the stated limit.
