# detector-4: A retried drain undid its cancellation

**Found by** a review of the commands that a node repeats after a lost response. A test of the planner showed it.

**Cause.** `SetDraining` was idempotent only if no other one came between its attempts.

**Fix.** It has a random id in an appended field, which the leader remembers with the ids of transactions. A leader of 0.2.0 ignores it.

**Other commands.** Transactions, forced promotions and accepted losses already identify a retry, and the feature level only rises. A move, a node removal and a
change of the voters have no id. By the code, their retry within the request's timeout applies again if the reverse change completed meanwhile. No test shows that for the voters.

**Failed attempt.** A test on real processes blocked all traffic from the controllers to the sending node, but the drain was then never seen committed.

**Test.** `ControllerStateMachineTest.retriedDrainOrCancellationDoesNotUndoALaterOne`.
Expected to fail, in the same class: `retriedMoveDoesNotUndoItsReversal` and `retriedRemovalKeepsANodeThatRegisteredAgain`.
