# Write-ahead log: one per node, recycled files, no pacing

One log per node costs half the CPU of a log per shard, recycling its files cuts commit latency 2.7x, and fsync pacing stays off by default.

A node holds 45 copies and each write must be synced, so the number and cost of fsyncs decide the latency of small
writes.

## Options

All figures are from a shared 32-core virtual machine with ext4; ranges are over three alternating runs. The load is
3,000 appends/s of 10 KB with Zipf skew over 45 shards. CPU is that of the committing threads.

```sh
bin/maven -Dquick -DskipTests -pl benchmarks -am package
java -cp "benchmarks/target/classes:$(cat benchmarks/target/classpath.txt)" \
    io.seqstore.benchmarks.experiments.WalLayoutExperiment DIRECTORY 3000 10000
```

| Variant | fsyncs/s | CPU µs per append | p50 µs | p99 µs |
|---|---|---|---|---|
| **Node log, recycled files** | 2,880–2,959 | 104–110 | 247–263 | 819–1,743 |
| Node log, growing files | 1,933–2,252 | 143–154 | 655–755 | 1,319–4,351 |
| Node log, at least 2 ms between fsyncs | 470 | 36–40 | 1,447–1,535 | 2,639–2,847 |
| Node log, 5 ms | 194 | 23–27 | 3,247–3,375 | 5,887–6,175 |
| A log and a thread per shard, recycled files | 2,978–2,992 | 191–214 | 383–425 | 1,775–3,263 |

- Wrong guess: the node log was expected to win by issuing fewer fsyncs. This disk syncs faster than the appends
  arrive, so both layouts issue about one per append. The cause of the CPU difference was not profiled. A disk with
  slower fsyncs, where groups would form, was not measured.
- Pacing at 2 ms saves about 70 µs per append, or 0.07 µs per document in a bulk of 1,000, and makes each commit
  six times slower. It is the setting `storage.wal.sync_interval`.
- Files are recycled only once the log has wrapped, so the first `storage.wal.size` bytes after a clean start have the
  latency of growing files. Filling files with zeros in advance was not tried.

## Telling a torn tail from corruption

A frame header is written only after the previous fsync returned, so a later header proves that earlier damage is
corruption. That leaves the last frame, which is acknowledged too. A checkpoint file would need a second fsync per
commit. Instead an unsynced end marker follows each fsync, at the cost of one 16-byte write. It must not take a
position of its own: a power loss could keep the next frame and drop the marker, which would look like corruption.
A power loss can drop the marker, so it is not enough: see [sector stamps](120-torn-or-corrupt.md).

After a failed fsync, Linux keeps the pages readable but clean, so a restarted process would read a frame that is not
on the disk. Recovery therefore writes and syncs again a last frame that has no marker.

## A stuck shard

Appending a stuck tail to the log again would need a hook in replication. The manifest includes the tail instead, which
makes it the complete state of a copy at one log position.

## The log was not bounded

At 3.7M documents/s over 45 copies (`StorageBenchmark DIRECTORY 45 20000 generated`, 256 MB heap), commits starved the one
flush thread of disk time. The log reached 955 MiB against a setting of about 120 MiB, and recovery took 845 ms.
Commits now run at 50 ms intervals while flushes are behind by twice the setting. The log ends at 203–221 MiB and
recovery takes 274–402 ms; the saturated rate fell to 2.4–2.7M documents/s, and CPU rose from 0.48 to 0.55–0.60 µs per
document, since flushes are no longer deferred. Flushing copies in parallel was not tried.

## Tests

`CrashRecoveryTest` with `-Dstorage.seedCount=10000` (80,000 failed operations, each followed by two restarts, half of them with
power loss) found no violation, on the commit "Test storage against a model under crashes and corruption".
