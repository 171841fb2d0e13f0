# Commits on the shard loop

While fsyncs are short and rare, the shard loop syncs the log itself, and a standby thread runs the loop if one hangs. That takes 18% off the write path in `dashboards`.

## Problem

The commit thread took 11 to 17 µs per document in `dashboards`, of which three fsyncs explain 6.5. The rest was its wake-up, its cold stack and the wake-up of the loop. Netty's NIO loop also
answers each wake-up from another thread with a second eventfd write and an empty `epoll_wait`.

## Cheaper fsyncs

A C program, 14.5 KiB after 8 ms of sleep, 250 rounds in turn, on ext4 without a journal:

| Variant | CPU µs | Context switches |
|---|---|---|
| Growing file, with the end marker | 380 | 4.8 |
| **Recycled file, with the end marker** | 216 | 3 |
| Without the marker | 204 | 3 |
| `O_DIRECT`; with `O_DSYNC` | 188; 182 | 3 |

None is worth a second I/O path. Asynchronous I/O was not tried: it needs a fallback, and moves work to kernel threads that the metric does not count.

## Design

A loop must not simply call `fdatasync`: a primary on a hung disk has to resign, and its node has to answer. A rule such as "only after fast fsyncs" leaves the first hang unbounded.
`BlockableEventLoop` therefore gives up its ownership for the call. A standby thread checks every 100 ms, runs the loop if a call has lasted 10 ms, and hands it back afterwards. It uses
only protected methods of Netty. `BlockingBudget` permits a commit on the loop while all commits take under a third of the time and the last took under 8 ms.

The commit follows the loop's socket writes, so the replicas sync at the same time, and their acknowledgments are often there when the primary returns.

## Measurements

Separate runs differed by 30% with the host's load. A temporary switch therefore changed the variant on all three nodes every 2 s. Figures are µs per document in the HTTP, shard and log threads, with indexing off:
the mean and range of 6 to 8 intervals.

| | `dashboards` | `scattered-ids` |
|---|---|---|
| Commit thread | 49.7 (37–54); 53.1 (51–56) | 56.3 (49–65) |
| **On the loop** | 41.2 (35–46); 43.1 (38–48) | 54.4 (46–60) |

- With a budget of a fifth and 4 ms, the loop never committed while the host was contended and fsyncs were slower.
- Checking every 40 ms cost 0.9 µs per document, hence 100 ms.

## Cost

A read barrier or another write that arrives during such an fsync waits for it: under 8 ms as a rule, and at most 110 ms when a disk begins to hang. A loop that polls for gets does not commit.

## The port to release 0.4.0

The sections above describe commit 3c681986. What the port changed:

- A disk with occasional slow fsyncs stalled reads at each of them, because one fast commit restored the permission. A commit of over 20 ms now suspends it for 100 times its duration, up to 12 s.
- An `Error` during a commit had only stopped the commit thread. On a shard loop it would have dropped one frame and let the next be written, so it now fails the log.
- The sync listener ran outside the loop, and so woke the loop's own selector.

Bulks of 100 at 11,250 documents/s without searches, one run each in turn: shard and log threads took 27.3 µs per document instead of 31.9, with 1,880 context switches per second instead of 2,650.
The HTTP threads of that run were 10% cheaper too, so the gain may be as low as 1.5 µs. With three clusters on the same six cores the loop never committed, as intended.

`O_DIRECT` was measured again, on ext4 under Linux 7.3. CPU µs per commit, 200 rounds of each variant in turn:

| Frame | Growing file, end marker | **Recycled, end marker** | Recycled, no marker | `O_DIRECT`, recycled, end marker | `O_DIRECT`, no marker; with `O_DSYNC` |
|---|---|---|---|---|---|
| 12 KiB | 179 | 128 | 114 | 134 | 105; 101 |
| 96 KiB | 236 | 163 | 153 | 178 | 150; 143 |

It is slower with the end marker, which becomes a second device write, and saves only 20 to 27 µs without that protection. The prototype's gain came from growing files. Rejected.
