# Upgrades in the simulator, a strict rolling upgrade, and the cost of the new controller

**Not on main;** the code is in commit 3c681986. The simulated upgrades are not ported yet.

The simulator changes releases and voters, the six-node upgrade counts every request, and failover under load was timed against 0.1.0. `controller` is still larger than it was.

## Simulation

A machine has one of two releases, which differ only in their feature levels. The operator upgrades and rolls back in any order, and finalizes at any time.
The production handshake, `FeatureLevelFile` and the client's reaction to a level run there. For that, the file moved to `storage`, whose writers need it too, and
`FeatureLevelTracker` (last in b03f248e) became one method of `ControllerClient`. Different encodings were not simulated: they need two class loaders in one run.

Voters are added and removed by the documented procedure, through random nodes. Only initial voters are removed, because a repeated request to add another one can
arrive after its removal. An operator who retries has the same race.

With Raft in every seed and voter changes in half of them, one of 3,000 seeds found a deadlock in the new heartbeats ([571](571-idle-controller-and-raft-heartbeats.md)), which
`RandomizedRaftTest` had missed. After the fix, 14,000 passed. Two new mutations finalize with old nodes and admit an unsupported release.

## The rolling upgrade

The test excused all requests to a restarting node, and all gets that named a node. Its clients now send a request elsewhere only if the connection was refused, as
Elasticsearch's clients do. Every other failure counts, also of a search or a refresh. Only a read that names a node may fail, while that node restarts or if it lacks a shard.
I expected writes to fail on connections that the stopping node closes. None did, so the server needed no change.

## Failover under load

An otherwise idle 8-core virtual machine ran both builds alternately, the new one at about fc6ddc84:

```sh
scripts/compare --systems 0.1.0,seqstore --release-directory DIRECTORY --repeats 3 --warmup 10 --heap 4g \
  --scenarios kill-leader,pause-leader,sigterm-leader,kill,pause,sigterm --node-cpus 0-1/2-3/4-5 --client-cpus 6-7 -- --rate=60000
```

| Slowest bulk, ms | Leader, 0.1.0 | Leader, now | Other node, 0.1.0 | Other node, now |
|---|---|---|---|---|
| kill -9 | 295; 198; 356 | 166; 238; 224 | 201; 178; 116 | 143; 137; 198 |
| SIGSTOP | 1,724; 1,694; 1,872 | 1,697; 1,616; 1,612 | 1,725; 1,710; 1,673 | 1,487; 1,583; 1,627 |
| SIGTERM | 110; 80; 117 | 115; 100; 81 | 94; 96; 96 | 89; 66; 86 |

No write failed. Every median is lower, but most ranges overlap. A first pair of runs, with 870bb61b, gave 556 ms against 358 for a killed leader. Each
build ran at 70% of its own peak there, which was 158,000 documents/s against 128,000, so the rate is now fixed.

## Size

| Lines of `controller/src/main` | 0.1.0 | 870bb61b | Now |
|---|---|---|---|
| All | 7,131 | 9,148 | 9,576 |

**The goal of a smaller module is missed.** The tick timer, the heartbeat thread and the witness timer are gone, but search-readiness, the Raft heartbeats and the feature
level came in. Consensus and recovery have 500 lines more than in 0.1.0, although they now contain the log. `state` has 900 more, for the records and the promotion rules, and
`server` 650, for planning on the leader.

| Candidate | Lines | Why it stays |
|---|---|---|
| Our own Raft instead of the adapter | About 500, estimated | The design asks for a library, and it would not reach the goal either |
| Codecs of the seven commands that only the leader issues | 40 | The simulator sends them, and a second command type would change every caller |
| The third level of metadata reads | In `node` | Listings would fail without a quorum, which 0.1.0 served |
| The deletion fence, for a metadata version in each shard request | In `node` | A coordinator that is cut off together with the copies has the same old version |
