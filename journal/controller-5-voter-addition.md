# controller-5: Replacing a lost controller ended the quorum

**Found by** the independent test of the controllers. The log had 930 entries, and a round trip took 12 ms.

**Cause.** With four voters, the healthy follower's responses are withheld until the new one has the entry. MicroRaft took that for silence
and resigned. It also searches for the end of a follower's log by one entry per round trip, and starts again in each term.

**Fix.** A withheld response is replaced by one for index 0, which shows only that the sender lives. A refusal is repeated locally, so that
the search doubles its step. The pause of metadata changes in the reproduction fell from endless to 1 s.

**Cost.** The search can overshoot by a factor of two, and so send a snapshot where entries would do.

**Test.** `RaftGroupTest.replacementOfALostVoterCatchesUpWithALongLogOverASlowLink`.
