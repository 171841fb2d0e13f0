# operator-1: A controller on another cluster's directory overwrote all Raft logs

**Found by** the independent test of the operator tools. The foreign log had a higher term, won an election, and made the healthy
controllers exit at every start.

**Cause.** Raft started before the client gave the transport its cluster uuid, and the handshake accepts an empty one. Only
`cluster.witness` supplied the uuid.

**Fix.** `ControllerCore` sets the uuid from the witness, and from the Raft log, before the log is rewritten or a message is
handled. If the two differ, the start fails. The log counts only once it has a node, because an uncommitted uuid can still be
replaced by another first leader.

**First attempt.** The test without a witness still failed, because a status request could open a connection while the log was being
read. No status is requested before then now, and an accepted connection closes once its cluster turns out to be foreign.

**Cost.** A controller decodes its snapshot twice at a start, and reads its log before the rest of the node starts.

**Test.** `ControllerClusterTest.controllerOnTheDirectoryOfAnotherClusterIsRefused` and
`raftLogOfAnotherClusterStopsTheStartAndIsKept`.
