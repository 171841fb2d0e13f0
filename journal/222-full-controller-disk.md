# A full disk erased the controllers

Ratis emptied its term file when a write failed, and the next start discarded the whole directory as corrupt; a hard link now keeps the last valid file, and a directory is discarded only if its disk accepts writes.

## Problem

A fault run filled all three disks and paused the leader. Each election tried to persist a term, and Ratis's
`AtomicFileOutputStream` renames its temporary file even after a failed write, so `raft-meta` had 0 bytes everywhere. Every failure
to open a directory counted as corruption, so all three logs were moved aside and the cluster was lost.
`DiskFaultIT#keepsTheMetadataWhenAllDisksAreFullDuringAnElection` is this case.

## Options

| Option | Verdict |
|---|---|
| Replace the Ratis class on the class path | Not built: it depends on the order of the jars |
| Keep a copy of the file | Not built: another fsync in every election, and restoring it needs free space |
| Take the term from the log | Loses votes, so the controller must hear from the others first. Kept for a corrupt file |
| Keep a hard link to the last valid file | Chosen. The failed vote was never sent, so the previous file is exact |

## The same kind, found by reading

- `raft-meta.conf` is written the same way, and without it Ratis falls back to the configured voters.
- Ratis ignores a snapshot whose `.md5` file is empty. Such a file is now deleted; the snapshot has its own checksum.
- The progress record held the term in memory, so a failed write made an intact directory look like an old image.
- The failed write ends Ratis's follower thread. An invalid term file now reopens Ratis.
- A snapshot in a newer format also counted as corruption, so a downgrade would have erased the metadata. It now stops the start.
