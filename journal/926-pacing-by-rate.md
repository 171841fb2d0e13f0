# Pacing by rate instead of by delay

A primary's node writes to a backlogged node at one rate per index, which halves with every 3.3 points of that node's pressure.

## Problem

Pacing delayed each shard request by up to 369 ms, whatever its size ([152](152-backlog-pacing.md)). That held a scattered bulk for its slowest node ([820](820-bulks-with-client-ids.md)), and hardly slowed a flood:
100 writers with 1,000 documents each still sent 270,000 a second. The pressure then stayed at its maximum, the backlog at its limit instead of at 28%, and searches waited for it.

## Options

| Option | Verdict |
|---|---|
| A delay in proportion to the size | Many writers evade it, and a flood of scattered ids is never slowed. |
| Each primary cuts its own measured rate by a factor | It needs no scale, but slows the small parts of a scattered bulk as much as a flood. |
| One rate for every index and primary's node, which the backlogged node's controller finds | Chosen (`BacklogPacer`). It is max-min fair, and needs no new message. It is the rate of [551](551-one-flow-control.md) without its window. |

The rate is 64 MiB/s at 70%, where the health policy counts a node as loaded, and 128 KiB/s at the limit. A backlog integrates the excess rate, so the integral term alone would oscillate with so steep a curve. It got a proportional
term, and gains for a delay of 0.35 s by calculation. [Charges](688-backlog-charges.md) still exempt small indices at the limit. Release 0.4.0 reads the same pressure, and delays as before.

In the four pairs of [925](925-admission-by-queue-time.md#measurements), the pressure had stayed at 98% or above on most samples, and now moves between 60 and 80% or is off. It reached 98% for some seconds in one run.
The summed delays fell from 1,200–1,600 s per node to 140–310. That is not the gain of this change by itself, since the queue also admits fewer requests.
