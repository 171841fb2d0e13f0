# indexing-3: A delegated segment hid a new field

The independent test of indexing found it. A replica with stale metadata answered 0 for a refreshed field. It had recorded a segment that it built for the primary
as verified, without confirming its proposals. It now forgets such a segment, and verifies it when it returns. `TypeVerifierTest.verifiesASegmentThatItBuiltForAnotherCopy` shows it.
