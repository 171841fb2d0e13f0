# tenant-3: Connections without a certificate crashed a secured node

Found by the independent test of tenants. 12,000 connections to the transport port, each with an incomplete TLS record, exhausted 256 MB.

**Cause.** Each held a TLS engine and a buffer for 10 s, and nothing limited their number.

**Fix.** Past a limit, the oldest connection without a handshake is closed, and its queued TLS task dropped. Refusing the newest would let
a few silent connections exclude every peer.

**Cost.** During a flood, a peer's new connection can be closed too. Established ones stay.

**Test.** `PendingHandshakesTest`.
