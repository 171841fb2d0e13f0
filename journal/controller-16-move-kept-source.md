# controller-16: A move left the copy on its source

**Found by** the independent test of the controllers. Another holder restarted during the move.

**Cause.** The retirement was cancelled, and nothing recorded the move.

**Fix.** The source is marked extra, so it is the first to go.

**Test.** `ControllerStateMachineTest.moveDuringARestartDropsTheCopyThatItNames`.
