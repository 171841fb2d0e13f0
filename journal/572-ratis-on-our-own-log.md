# Ratis on our own log, and what remains around MicroRaft

**Not on main;** the code is in commit 3c681986. An experiment that changed nothing.

Ratis 3.2.2 has no extension point for its log, term file, clock or threads, so the alternative that [310](310-raft-library.md) left open cannot be built on public API. MicroRaft stays, and a test fails without each of its work-arounds.

## Ratis

This is from the source jars of `ratis-server` and `ratis-server-api` 3.2.2. No prototype was built.

| Needed | In Ratis |
|---|---|
| Our log | `RaftLog` is a public interface, but the private `ServerState.initRaftLog` creates a `SegmentedRaftLog` or a `MemoryRaftLog`. `RaftServer.Builder` takes neither a log nor a factory. |
| Our term file | `StorageImplUtils` always creates a `RaftStorageImpl`, whose `RaftStorageMetadataFileImpl` writes a `java.io.File`. |
| Entries elsewhere | `StateMachine.DataApi` can hold the payloads. Terms, indexes and voters stay in Ratis's segments, so there would be two logs. |
| Our transport | `ServerFactory.newRaftServerRpc`, as in 0.1.0. `newLogAppender` can replace the sending loop too. |
| Our clock, threads and random numbers | None. `FollowerState` is a thread that sleeps, and `RaftServerImpl` draws timeouts from `ThreadLocalRandom`. |

| Work-around of 0.1.0 | With all public extension points |
|---|---|
| Parsing and raising the term file; keeping it through a full disk; removing a torn entry; repairing a log that ends before its snapshot | Remain, and depend on private file formats |
| Syncing a received snapshot | Remains: `SnapshotManager` calls no fsync |
| Rewriting a vote that shows an empty log | Remains: `LeaderElection.nonEmptyLog` |
| A new term for a follower that lost entries | Remains: `FollowerInfoImpl.updateMatchIndex` only raises |
| A forged reply that causes a snapshot; restarting a failed appender | Could go, with a `LogAppender` of our own |
| A forged request that starts an election; reopening for another timeout; the warm-up group | Remain |

Ratis would also stay outside the simulator. Only a fork would change that.

## MicroRaft

The adapter imports one class of an `impl` package, `DefaultRaftModelFactory`, which is the builder's default. Replacing it means implementing a builder for
every message. `MicroRaftContractTest` allows no other. Each row was checked by disabling its remedy.

| Gap | Remedy, through public interfaces | Test that then fails |
|---|---|---|
| Retries take a second or more | The executor divides their delays by 8 | `busyLeaderStopsWithoutWaitingForAnIdlePeriod` |
| No call starts an election | The clock jumps, and timers run early | `closedConnectionElectsALeaderInOneTermWithoutATimeout` |
| Simultaneous pre-votes split the vote | The transport drops those of the less advanced candidate | `silentLeaderIsReplacedInOneTerm` |
| An even group commits on half | The transport withholds acknowledgments | `twoOfFourVotersCommitNothing` |
| Its query has the same quorum | Reads ask a majority for their term | The same |
| A pre-candidate adopts no term | A new node, from `RestoredRaftState` | `longestLogIsElectedAlthoughItsTermIsFarBehind` |
| The match index never decreases | A new term | `erasedFollowerOfAnIdleLeaderCatchesUp` |
| A removed voter counts its own vote | The transport drops its requests | `removedVoterIsNotElected`, new: no test failed before |
| It stops when it replays its removal | The store keeps only lists of voters | `RandomizedRaftTest` |
| Requests and retained entries are counted, not measured | Shorter requests; a new node | `largeEntriesAreSentOnceToASlowFollowerAndCompacted`, `largeEntriesDoNotAccumulateInMemory` |
| Close snapshots move the log head back | A new node | `erasedFollowerCatchesUpAfterTwoCloseSnapshots` |
| A task can throw | The directory is opened again | `leaderThatFailsDuringAConfirmationConfirmsNothing` |

The clock that ran 8 times faster, in ticks, is gone ([571](571-idle-controller-and-raft-heartbeats.md)). No other remedy could be removed. A snapshot every 16 entries would make
MicroRaft retain one entry, and end both restarts, but a follower that is two entries behind would then get a whole snapshot.
