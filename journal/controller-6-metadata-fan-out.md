# controller-6: Each elected controller ran out of memory

**Found by** the independent test of the controllers. 18 nodes waited for 18 MB of metadata from a leader with 256 MB of heap: 24
exits in 45 s.

**Cause.** `MetadataPublisher` built the responses to all polls at once, each a copy of the snapshot.

**Fix.** Responses above 64 KB share a limit of a sixteenth of the heap. One counts until its node polls again or has sent no
heartbeat for 5 s. Smaller ones never wait.

**Rejected.** Sharing one array among the responses: the transport copies each frame to direct buffers, which have the same limit.

**Cost.** Nodes receive large metadata in turns.

**Test.** `MetadataPublisherTest.limitsTheBytesOfSnapshotsInFlight`.
