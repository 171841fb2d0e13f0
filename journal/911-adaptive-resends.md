# Resend timeouts follow the round trip

On saturated shard loops, probes, repeated term confirmations and their answers were up to half of all replication messages. Their first timeout is now three times the
host's recent round trip, from the earlier 20 or 60 ms up to 320 ms. **The gain in CPU was not measured.**

## Problem

A primary probed a replica after 60 ms without progress, and repeated a probe or a barrier after 20, 60 and 140 ms. A loaded loop answers later than that, so load caused more load.
Messages per second that one of seven nodes received, with 9,000 documents/s offered:

| | Batches and acknowledgments | Probes and gap reports | Term confirmations and their answers |
|---|---|---|---|
| New JVMs, saturated cores | 1,020 to 1,620 | 510 to 650 | 450 to 550 |
| Warm | 2,750 to 2,800 | 40 to 140 | 210 to 290 |

## Options

| Option | Result |
|---|---|
| Adding the [pacer's cycle](910-paced-shard-loops.md) to the timeouts | Not built. The wrong guess was that pacing caused the repetitions. A paced loop with idle cores sends hardly any. |
| One estimate per peer | Not built. Probes are sent where answers are slow, so the host's mean already leans to its slowest peers. |
| **One estimate per host, from probes and term confirmations** | Chosen. It needs no new message. |

With 50 ms on every link, `SlowLinkScenarioTest.slowAnswersCauseFewProbes` counts 258 probes for 600 batches, instead of 1,800. On warm nodes that were 70% idle, the change made no
difference: the loops took 56 µs per document against 58.

## Cost

While answers are slow, a lost batch or barrier is repaired after up to 320 ms instead of 60 or 20. An answer after more than 1 s does not raise the estimate, which expires after 2 s without any answer, so an outage does not delay
what follows it. The timeouts of a promotion and of a new session are unchanged.
