# Snapshots copy operations, and a restore replays documents

A snapshot appends each shard's new batches to the repository, and a restore uses the ordinary write path, so neither adds a state to the replication protocol.

| Option | For | Against |
|---|---|---|
| Copy segment files, install them on restore | Fast restore; keeps sequence numbers | Files differ between copies, so a failover forces a full snapshot. A restored shard would need its terms and history id from outside the controller. |
| **Copy ranges of operations, write documents on restore** | Any in-sync copy extends the last snapshot | Restore costs as much as ingest with client ids, and generated ids then take one index entry each. |

Only the second was built, and its throughput was not measured.

- Documents are written with external versions. This keeps `_version`, and lets a repeated restore skip what is there.
- It also means that a restored version could replace a client's acknowledged write, and a partly restored index would
  give incomplete search results. The setting `index.restore.source` therefore blocks clients until the end.
- An increment is valid only if compaction dropped nothing above the previous snapshot's checkpoint: a dropped tombstone
  would revive its document. Otherwise the shard is copied in full.
- A lock entry in the metadata would outlive a dead coordinator, and would not exclude a second cluster. A file lock in
  the repository does both jobs. It was tested on a local file system only, not on NFS.
