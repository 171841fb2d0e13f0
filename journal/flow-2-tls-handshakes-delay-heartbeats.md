# flow-2: Hundreds of TLS handshakes made a node absent

A lead of the independent tests. 800 simultaneous connections, as many as 200 peers open to a returning node, made their target
absent in 6 of 6 attempts on a loaded machine, and cost a controller its leadership.

**Cause.** The control thread accepts every connection, so it computed the signatures and key agreements between heartbeats.

**Fix.** A pool of up to half of the processors runs these tasks, for both directions. The node stayed live in 3 of 3 attempts.

**Cost.** Up to eight more threads on a secured node.

**Test.** `TransportTest.servesAnotherConnectionDuringASlowTlsHandshake`.
