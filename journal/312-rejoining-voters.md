# Rejoining with a replaced disk

A controller that may have lost data still waits for the others before it takes part (031); random faults found five ways in which that rule lost an entry or blocked.

## Options

| Option | Verdict |
|---|---|
| Rejoin as a non-voter under a new id | Not built. Removing the old id needs a quorum, so it cannot serve a reboot of all controllers or the loss of most disks, and the gate would stay beside it. With one of three replaced and another down, the cluster also stops sooner. |
| Start the library only once the gate opens, in the others' highest term and with its vote cast | Chosen. The only filter on messages is the candidate's last entry. |

## What the simulation found

Seeds are those of the test at the time.

| Seed | Failure | Rule now |
|---|---|---|
| 2, 50 | A member waited for ever for a voter that had been removed | It uses the voters of the most advanced log that answers. A snapshot follows each change, so that it is known to be committed. |
| 6987 | That rule trusted a lagging voter's list, which lacked the holder of an entry | If the directory is replaced or `cluster.controllers` has changed, every configured voter that the list lacks must answer, unless a leader does |
| 727, 7967 | An image from when the controller was alone elected itself | The same; and a member that is behind has no timeouts and takes the others' first voters |
| 7713 | Of five voters, an erased one counted an undetected image among its "three intact" | A replaced member counts only verified directories |
| 6037 | Of four voters, the silent one was a leader that still counted the lost acknowledgment | A member that has not heard from all must hear from a leader, unless all were rebooted |

The last two, and the self-election, follow from the rule of 0.1.0 too.

## Five voters wait for all too

The first version let a member open without an answer from all: with three voting peers of which one led, or with four intact directories
after a reboot. Two cases remained, by reasoning; no seed reached them, and the random test had been limited to one image at a time.

- After a reboot, two undetected images and one absent controller can hide an entry.
- The silent voter may be a candidate that holds the lost vote, paused across the whole restart, and resume in the very term in which another is elected;
  or a paused leader with an image's lost acknowledgment, while the other three reboot.

Crash vectors in every response would close only the second. Waiting for all closes both and removes two rules, so that was chosen, and the test
restores any minority from images again. The cost: after a site-wide power loss from which one of five does not return, an operator must start
it with an empty directory, as with three.

Waiting for all without exception broke the replacement of a lost controller under a new name: the new one waited for the one that it replaces. A member that
no voter list names therefore needs only a leader and a majority that still follows it.
