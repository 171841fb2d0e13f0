# Checks of the first fixes of 0.5.0

Each group of fixes was given to an independent test that had not seen its design. All tests and reviews were made by models.

## What they found

| Result | Bugs |
|---|---|
| Regressions or gaps of the fixes, since fixed | deletion-1, deletion-2, resend-1 to resend-3, links-1, links-2, lines-1 to lines-3, disk-1 to disk-4, views-1, last-1 |
| Regressions of availability against 0.4.0, open | links-3, links-4 |
| Others, open | core-1 to core-3, views-2, last-2 to last-4 |
| Deliberate, with an upgrade step | deletion-3 |

Most groups had a regression, and so did the fixes of those regressions (last-1). The fixes of last-1 and disk-4 have had no independent test.

## Scripts of earlier bugs

- The 70 scripts of the bugs fixed here passed at ffc7d24f. Six more, on data streams, expect feature level 3, and passed once changed to 4. The script of suspects-5 no longer injects its fault.
- Of the 156 scripts of bugs fixed in earlier releases, 153 passed at 334917d2. One showed disk-4, and passes with its fix. In one, the restore ends before the script pauses it, as on 0.4.0; it passes with six times the documents.
  One forces a promotion that [upgrade-1](upgrade-1-promotion-overwrites-newer-copy.md) now refuses; it passes if `lost_nodes` names the running copy too.

## The promise checker

On intermediate commits, seeds 731907 (`streams`) and 8813071 (`mixed`) failed, and 8813072 passed. The testers attributed the failures to races and gaps of the checker, and found no lost write.
Three exceeded timeouts, at a load average of about 200 on 32 cores, are unexplained. All four runs at 334917d2 passed; the last three used five nodes and power loss.

| Profile | Seed | Fault scenarios | Acknowledged writes |
|---|---|---|---|
| `streams` | 88123 | 3 | 347,432 |
| `streams`, with archives and sliced resends | 914171 | 26 | 1,838,989 |
| `mixed` | 914172 | 17 | 285,162 |
| `hot` | 914173 | 12 | 662,893 |

They did not cover `rack`, S3 or mixed releases, and the checker accepts every 503. In run 914171, one node logged 36 warnings of corruption, probably because the checker had not synced a restored disk before
it cut the power; no control was run.

## Tests that became weaker

`WarmupIT`, `DocumentApiIT` and `BenchIT` repeat a step a bounded number of times where they counted on timing. `TailCursorTest` and `ColumnFormatTest` are narrower. The sliced case of `WriteLimitIT` and
the log case of `CopySalvageTest` cover less. `RestorePlanTest` no longer checks the automatic removal. One case of `CapacityLimitIT` accepts 201 for either of two items.

## Not verified

- Several tests were written after their fix, and were not seen to fail.
- Many new integration tests have not run 20 times on one busy core: `Level3UpgradeIT`, `ShipperFaultIT`, `ResendIT`, those of promotions, OTLP and the flood stage, and the expected failures in `tests/known`.
- The simulators have not run a million seeds on this code.
- Three leads: a scroll that keeps the inputs of a forced merge may start the flood stage's hysteresis; a waiting health request may get 503 instead of 408 after a loss of the quorum; and a node that stops
  during a partition once logged a `RejectedExecutionException` from `WriteEndpoints`.
