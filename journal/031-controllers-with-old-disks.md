# Controllers with empty or old disks

A restarted controller asks all the others what it may have forgotten, unless a record in a memory file system proves
that its directory is current.

## Problem

Raft assumes that a voter never loses a vote or an entry. Suppose that A and C commit a removal from an in-sync set while
B is down, and A is then restored from an older image. A and B are a majority without that entry, and could promote the
removed copy. `ControllerClusterTest.oldDiskAndLaggingFollowerDoNotFormAQuorum` is this case.

## Options

| Option | Safe | Two of three can restart | Verdict |
|---|---|---|---|
| Plain Raft | No | Yes | Breaks the promise |
| Vote only after catching up from a leader | Nearly: the leader may itself be stale | No, and neither can three | No cold start |
| Always wait for all other voters | Yes | No | Any second restart during an outage needs an operator |
| Peers persist each other's log positions | No: a lagging B knows only old positions | Yes | Rejected |
| Wait for all, but time out if the directory looks intact | Except for block-level images | Yes, 5 s later | The first default; now `cluster.controller_rejoin_timeout` |
| Trust the directory while the kernel's boot id is unchanged | No: a volume is usually swapped without a reboot | Yes, except after a reboot | Rejected |
| Trust it while the mount id is unchanged | No: ids are reused | No: each start under systemd has a new mount namespace | Rejected |
| Wait for all, unless a record in `/dev/shm` proves the directory current | Yes | At once, except after a reboot | Chosen |

With only A and B present, an old image and a plain restart are indistinguishable by content, so the evidence must come
from outside the files' bytes. The inode number and change time of a marker file survive a restart and a power loss, but
no restore by `cp`, `tar` or `rsync`. A false alarm only means waiting for all controllers once.

Data nodes narrow the remaining case. Their heartbeats carry the highest Raft index that they have seen, and no controller
votes for, or serves from, a shorter log.

A first version of the threshold asked for a majority of all voters among the others. That is one too many with an even
voter count, and would have blocked adding a fourth controller while one of three is dead. More than half of the others
intersects every majority that contained the restarted voter.

## The progress record

The timeout was an unsafe default: `blockLevelImageAndLaggingFollowerDoNotFormAQuorum` keeps the marker's inode and replaces
only the log. Memory is the one local place that a disk restore does not roll back. The controller writes its term and last
durable entry there before each Raft message and each published state: one 24-byte write per change, without fsync. After a
reboot the record is absent, so the controller waits. The cost is that a site-wide power loss from which one controller of
three does not return needs an operator. The gain, besides safety, is that two of three restart without the 5 s wait.

## A sole controller

One flipped byte in a sole controller's log used to make all its data unavailable. It now writes a snapshot after each
metadata change, so either file can be damaged. The test found two more faults:

- Ratis cannot append to a log that was truncated to before its snapshot, and failed on every reopen. Such a log is deleted.
- Refusing to serve by Raft index alone did not last: each election appends an entry, so the index passed the witnessed one.
  The controller now also compares the metadata version, which only a serving leader increments.
