# flow-1: A firewall that forgot idle connections stalled requests

The independent test of the runtime listed it as a lead. With a firewall that drops flows after 45 s without packets, the first
requests after 70 s of idleness took up to 21 s, one write got 503, and two primaries resigned.

**Cause.** An idle connection sent nothing. Only the accepting side had TCP keepalive, with the system's default of two hours.

**Fix.** Both sides probe after 30 s, and then every 10 s. In the same scenario no packet was dropped and no request took 0.1 s.

**Cost.** One probe and its acknowledgment per idle connection end every 30 s. A firewall with a shorter timeout still drops the
connection.

**Test.** `TransportTest.probesBothEndsOfAnIdleConnectionWithinThirtySeconds`.
