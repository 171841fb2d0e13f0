# Raft over the node transport

Ratis runs on our own transport through its RPC plug-in interface, which gave immediate elections after a crash and a
place to keep old disks from voting.

## Problem

The stall after kill -9 must stay under 500 ms, also when the victim leads the controllers. Ratis followers sleep a whole
election timeout before they check for silence, so detection takes up to twice the timeout. Timeouts of about 150 ms would
meet the target, but not survive a loaded two-core machine.

## Options

| Option | Assessment |
|---|---|
| `ratis-netty` or `ratis-grpc` on a second port | Not built. A second, shaded Netty with its own threads and TLS, no closed-connection events, and no hook before a vote. |
| Short election timeouts | Not built. Even 500–800 ms failed under overload; see below. |
| A `RaftServerRpc` over the node transport | Chosen. About 200 lines. |

When the leader's connection closes and a ping fails, the followers exchange their last log entries, and only the most
advanced one sends itself Ratis's `startLeaderElection`. The first idea was to stagger the followers by rank. Reading
Ratis showed that it cannot work: once the first candidate has raised the term and lost, the second one's request is
refused.

Nodes send heartbeats and keep a long poll open to every controller, not only the leader. A new leader therefore knows at
once who is absent, and reaches every node without discovery. In `ControllerClusterTest` it committed the old leader's
absence 11–29 ms after it was ready. The cost is three times the heartbeat traffic: with 100 local nodes, `control-io` and
`heartbeat` used 0.4% of a core per node.

Long polls replaced the planned push of deltas. A node has one response in flight, so a slow node needs no queue and no
flow control on the leader.

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| One intact controller and two empty ones never elected a leader | Ratis discards a vote that shows an empty log | Clear that field of the reply; the rejoin gate (031) makes the vote safe |
| A new controller could not start | Ratis requires a peer to be in a non-empty initial group | Start it with an empty group |
| No leader for ever in 2 of 8 runs of the old-disk test | A follower needed exactly the first retained entry. Ratis threw on its purged predecessor and never restarted the appender | Answer so that a snapshot is sent; start a new term whenever an appender has stopped |
| A follower that lost its log would never catch up (found by reading) | The match index never decreases within a term | The leader starts a new term |
| No commit for 30 s while 103 JVMs started on 18 cores | Votes took 1–2 s to persist, so each election expired | Reopen Ratis with four times the timeout after 5 terms in 30 s |

Two Ratis defaults also had to change: a deposed leader abstains for 10 s, and a process that was paused for 60 s closes
its server.

Reading the latest metadata first committed an empty entry, on the guess that such reads are rare. Every search on a
pattern makes one. The leader now confirms its term with a majority instead, without a write.
