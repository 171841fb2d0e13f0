# Controllers with empty or old disks

A restarted controller asks all the others what it may have forgotten, and stops waiting for them only if its directory
shows no sign of replacement.

## Problem

Raft assumes that a voter never loses a vote or an entry. Suppose that A and C commit a removal from an in-sync set while
B is down, and A is then restored from an older image. A and B are a majority without that entry, and could promote the
removed copy. `ControllerClusterTest.oldDiskAndLaggingFollowerDoNotFormAQuorum` is this case.

## Options

| Option | Safe | Two of three can restart | Verdict |
|---|---|---|---|
| Plain Raft | No | Yes | Breaks the promise |
| Vote only after catching up from a leader | Nearly: the leader may itself be stale | No, and neither can three | No cold start |
| Always wait for all other voters | Yes | No | Available as `cluster.controller_rejoin_timeout: -1` |
| Peers persist each other's log positions | No: a lagging B knows only old positions | Yes | Rejected |
| Wait for all, but time out if the directory looks intact | Except for block-level images | Yes, 5 s later | Chosen |

With only A and B present, an old image and a plain restart are indistinguishable by content, so the evidence must come
from outside the files' bytes. The inode number and change time of a marker file survive a restart and a power loss, but
no restore by `cp`, `tar` or `rsync`. A false alarm only means waiting for all controllers once.

Data nodes narrow the remaining case. Their heartbeats carry the highest Raft index that they have seen, and no controller
votes for, or serves from, a shorter log.

A first version of the threshold asked for a majority of all voters among the others. That is one too many with an even
voter count, and would have blocked adding a fourth controller while one of three is dead. More than half of the others
intersects every majority that contained the restarted voter.
