# detector-4: A retried operator request undid a later one

**Found by** a review of the commands that a node repeats after a lost response. Tests of the planner showed it for a drain, a move and a node removal.

**Cause.** These commands were idempotent only if no other one came between their attempts. Release 0.3.0 gave only the drain an id.

**Fix.** Every operator command travels in `Command.OperatorRequest`, whose random id the planner records with those of transactions. That table is replicated, so the next leader knows the id too.
The id is appended to the envelope that already carried the credential's conditions, so it needs no feature level: a leader of 0.3.0 ignores it. A drain repeats the id where 0.3.0 reads it.

**Voters.** Their change is an entry of Raft, which has no room for an id.

| Option | Assessment |
|---|---|
| The leader remembers the id in memory | Rejected: removing the leader always changes it. |
| Record the id after the change | Rejected: a leader that fails in between leaves the bug. |
| Record it before, and skip a known id | Rejected: the retry of an interrupted change would report a change that never happened. |
| Record it before as the latest request for that voter, and skip a known id that is no longer the latest | Chosen. It costs one more log entry per change. |

**Failed attempt.** A test on real processes blocked all traffic from the controllers to the sending node, but the drain was then never seen committed.

**Tests.** `ControllerClusterTest.retriesAtTheNextLeaderUndoNoLaterRequest`, and in `ControllerStateMachineTest` the three `retried...` tests and `drainKeepsItsRequestIdInTheEncodingOfRelease030`.
