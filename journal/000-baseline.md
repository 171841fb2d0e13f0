# Baseline

The first commit that does the main job from start to finish costs 115 µs of CPU per acknowledged, searchable, three-copy document.

It is `f5dcfec9ce3f7f12116ef9fa7040ea5f6d9cd7f2`, tagged `baseline`. It has the final architecture, except that every copy
builds its own search index with Lucene's `IndexWriter`. `bin/seqstore demo` passes on it.

## Figures

`scripts/compare --systems seqstore --scenarios reference --warmup 20 --duration 30` builds, starts three nodes of four cores,
runs `seqstore bench` and stops. `scripts/benchmark` does the same with any `bench` options. The machine was an idle 32-core
AMD EPYC virtual machine. Commit fdc67a2 ran alternately with it, for 60 s.

| Run | Baseline: µs per document | Documents/s | Disk bytes | fdc67a2: µs per document |
|---|---|---|---|---|
| 1 | 123 | 100,544 | 289 | 16.4 |
| 2 | 115 | 108,324 | 287 | 12.8 |
| 3 | 103 | 118,263 | 286 | 12.7 |

Most of the difference is the [segment format](050-index-design.md) and [segment sharing](052-segment-sharing.md).

The baseline is not a release. It has bugs that were fixed later, and later commits do not open its data directories.
