# A disk image of an earlier run

Six million new simulator seeds found one loss of data, three times: an old disk image passed the comparison of log positions; each disk now records its incarnation.

## Problem

Every earlier sweep of about a million seeds but the last had found a bug, so one clean million proved little. In seeds
202105862, 202846556 and 203000893:

1. An image is taken while a WAL frame is written but not synced.
2. The disk loses that frame. The node restarts, is promoted, and appends less than the frame's length.
3. The image is restored. Its position is above the last recorded one, so it is promoted, without what step 2 made stable.

The image is older than the last report, so the stated limit does not cover it. Positions order two disks only if one log is a
prefix of the other, and every process start can begin a new branch.

## Options

| Option | Verdict |
|---|---|
| Require the node's last incarnation on the disk | Not built. A crash between the registration and the write would make a current disk look old. |
| Write a random token before registering, and the incarnation after it | Not built. It is exact, but needs two synced writes per start. |
| Require the highest incarnation in the node's in-sync entries | Built, and wrong. A forced promotion can name an incarnation that never ran, and the node's other shards then lost their last candidate (seed 210576893 and four others). That case had been considered, but only for the promoted shard. |
| Require the last incarnation from which the controller has a heartbeat, a copy report or an admission | Chosen. A process writes its incarnation before it sends any of those. |

The file used to be written only after a disk replacement. A node with a full disk must still join, or it never learns that an
index was deleted, so the file is overwritten in place if it cannot be replaced.

The new check masked the mutation `ADMIT_FILE_COPY_WITHOUT_LOG_RECORD`. Its scenario now takes the image within the incarnation.

## Runs

Sixteen virtual machines with 8 cores; 375,000 seeds took 341 to 563 s on one.

| Seeds | Code | Result |
|---|---|---|
| 6,000,000 from 200,000,000 | fed42ea | The three failures above |
| 1,875,000 from 210,000,000 | The first version of this fix and of [211](211-history-conflicts-and-forced-promotion.md) | 6 failures, from one mistake in each |
| 150,000 from 220,000,000 | 4711679, on one local machine | All passed |
| 100,000 from 230,000,000 | 51dc38b, likewise | All passed |

All nine failing seeds passed after the corrections. Both mistakes had passed the scenario tests.
