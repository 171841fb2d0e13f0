# core-8: Writes through a node with a stalled shard thread ignored their timeout

Found by the independent test of the core. The node also reported ready, although it withheld its heartbeats.

**Cause.** The thread that was stalled also enforced the timeout.

**Fix.** A timer outside that thread fails a group of items 3 s after its timeout. The group is then never copied or sent, because its sources lie in a request body that has been released. The node is not ready while it withholds heartbeats.

**Cost.** A timer per group of items.

**Test.** `StalledThreadIT`.
