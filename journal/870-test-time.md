# The time of the test suite

## Problem

CI took 1,886 s on 32 cores, for a limit of 30 minutes. Even the unit tests alone took 14 minutes and 23 minutes of CPU on two cores, although other builds shared those for a third of that time.

## Options

| Option | Result |
|---|---|
| Start the longest classes on real processes first | Chosen. The 143 classes took 7,868 s in total, and 833 s with 11 forks in the order of the file system. A perfect order would take 715 s. |
| 11 forks instead of 9, and 6 instead of 3 for unit tests | Chosen. More would load the fault tests, which have timeouts. |
| One installation job per package manager | Chosen. In sequence, the tools took 70 s. |
| Split the longest class | Not needed: `ExternalClientsIT` takes 522 s, which is less than a fork's share. |
| Run the unit tests beside the fault tests | Rejected for the same load. |
| A profile without the nine longest randomized classes | Chosen for the first command of the README: 394 s and 632 s of CPU on two cores, from a fresh clone. |

Each figure is one run on a shared machine, and the gains were not measured separately. Failsafe takes an order only from its own statistics file, so `.ci/run` writes one from a list of names.

**Wrong guess.** The installation of the tools was thought to be a large part. It was 4%.
