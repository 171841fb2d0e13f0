# An erased controller was elected by the votes for its earlier process

**Found by** simulator seed 950492100 on release 0.3.0, as controllers that commit nothing. Not seen on real processes.

**How it showed.** A candidate's requests waited at a stalled voter. The candidate restarted with an empty disk, the third controller lost power, and the voter then granted the pre-vote
and the vote. The new process led a term with an empty log. Its entry then had the highest term, so every controller reported that none had the cluster's metadata.

**Cause.** The voting gate suppressed the requests of a member that has not caught up, but MicroRaft had entered its pre-vote all the same, and a response names only a term. The gate's
minimum term did not help: the voter had reported its term before it handled the request, and the third controller had not made that term durable.

**Wrong guess.** From the symptom, a gate that waits for ever after a power loss and an empty disk. It was a violation of Raft's election rule.

**Fix.** A member drops every granted vote or pre-vote while its own log could not be a candidate's. Once it has caught up, a late vote is harmless: its log covers every voter's report.

**Test.** `RaftGroupTest#erasedMemberIsNotElectedByVotesForItsEarlierProcess` failed before. The seed passes on release 0.3.0 with only this change.
