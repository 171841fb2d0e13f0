# Simulator runs before the final code of 0.5.0

Of 500,000 new seeds, one failed: 8100046672, which showed [seeds-1](seeds-1-readable-copy-cannot-be-forced.md) and passes now.

| Seeds | Commit | Failures |
|---|---|---|
| 100,000 from 8100000000 | 9e0b3e49 | 1 |
| 50,000 from 8100100000 | b4e4759a | 0 |
| 25,000 from 8100150000 | b8fa0805 | 0 |
| 125,000 from 8100175000, and 150,000 from 8101000000 | e5f3f006 | 0 |
| 25,000 from 8100300000, and 25,000 from 8101150000 | 54b15549 | 0 |

No seed had a limit on the batches above gaps, so only a scenario reached that refusal in `GapBacklog`. From b8fa0805 on, one seed in five has a limit of 1 byte.
Before that, a patched build ran about 100,000 seeds from 8300000000, two thirds with such a limit and a quarter with the health policy. None failed, and no check of liveness waited over 12 s.
It also printed every forced promotion that the ideal controller refused, since the operator's retries had hidden seeds-1. Each refusal was for a target that was not live, or for a usable candidate on a running node.

A seed costs as much as in 0.4.0: the same 4,000 seeds took 330 and 335 CPU-s side by side, including the JIT. A range of 25,000 took 1,393 CPU-s, or 15.5 core-hours per million. No method has over 4% of the profile.
