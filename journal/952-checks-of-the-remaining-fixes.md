# Checks of the speed work, and of the remaining fixes of 0.5.0

[954](954-state-of-every-bug.md) has the later state of these bugs and leads. All tests and reviews were made by models. Three independent tests took the core at its limits, the clients and the operator's tools. Each group of fixes then went to a test that had not seen its design.

## What held

| Test | Record |
|---|---|
| The speed work, at and beyond saturation | 12 runs on 3 to 8 nodes, three with nodes of 0.4.0, and about 90 faults. Of 37M acknowledged writes none was lost, and none of 28M that got 429 was stored. The promise checker passed `mixed` and `hot`. |
| Shippers through an upgrade, faults and a flood | 124,305 lines, each stored once and unchanged |
| The operator's tools | Three rolling upgrades with faults, 72 histories of old data, 14 forced promotions and 7 recoveries of metadata lost nothing. |
| The replacement of a cut-off primary | 29 episodes, 21,609 writes and 54,679 gets, with nothing lost or stale. One further run, at a load average of 220, was inconclusive, and passed once its checker retried a timeout. |

## What they found

| Result | Bugs |
|---|---|
| Fixed | tools-1, senders-1 to senders-4, load-1 to load-4, states-1, estimates-2, zones-2, regex-1 |
| Caused by these fixes, and fixed | third-1, third-3, third-4, relays-1, relays-2, fourth-4, fifth-1, fifth-3 to fifth-5, sixth-1 |
| Fixed in part | fifth-2, sixth-3, otlp-1 |
| Open | eighth-1 to eighth-4, fourth-1, fourth-2, sixth-2, loops-2 |
| Deliberate, with an upgrade step | third-2, fourth-3 |

Six of the seven tests of fixes found a regression. The memory of held bulks was redesigned twice, and the second design gives up a part of open-2 ([fifth-2](fifth-2-held-bulks-of-unknown-outages.md)) and still has a deadlock ([eighth-1](eighth-1-deadlock-after-an-outage.md)).

## The first scripts of all bugs

On the code of db990647, 294 of 310 pass and none fails. Fourteen more wait for feature level 3, and pass once changed to 4. The other two cannot run, for the reasons in [902](902-checks-of-the-first-fixes.md#scripts-of-earlier-bugs).

## Costs

[Performance](../docs/performance.md#against-040) has the runs against 0.4.0: rollovers are about a quarter slower, and creations a little. Ingest and searches are not, except for [fourth-1](fourth-1-lookups-in-verified-pages.md).
The longer stall after a crash, which [903](903-checks-of-the-speed-work.md) suspected, does not exist at equal rates.

Not measured: the lookup of a key's owner, relayed replication under load, the retry of refused searches under overload, updates with an inherited write time, and ingest after the fixes of third-4 and fifth-1.
Under overload, OTLP exports got about three times as many 429s after the first fix of otlp-1.

## Not verified

- No independent test has tried the fixes of third-1, third-3, fourth-4, sixth-1, sixth-3, relays-1, relays-2, tools-1 and links-2, or the quorum on slow links: this kernel has no queueing discipline for a delay.
- The new verdict of an unreachable node has not run on many machines. Its log line, `neither directly nor through a relay`, must not appear under plain overload.
- Many new tests on processes ran fewer than 20 times on one busy core, among them the general sweeps, the expected failures, and those of links, upgrades and credentials. Several tests were written with their fixes, and not seen to fail.
- A second reader found the changed fault tests, harness and simulator as strict as before, and no checker changed. `LargePageIT` is still weaker: it accepts any number of logged evictions, and counts their 2 s from the request.
  `TasksIT` now waits for the asynchronous log, and the test of suspects-19 starts its timed part later. The restorations outside the fault tests had no second reader.
- The leak check sees neither request memory nor pins, and skips clusters with faults. The differential corpus has not run on a mixed cluster. The simulator ran about 9,000 new seeds, not a million.
- A search that can never fit gets 429, because `search --follow` and 0.4.0's manual rely on it.

## Leads

- A restore of global state accepts a template of a data stream with `aliases`; its writes then get 429.
- A repository that is unregistered during an abandoned restore may keep its pin, and a crash during `wait_for_snapshot` may leave the write block if the policy is gone.
- An unconfirmed rollover of an index without a policy may never be confirmed. `safe_to_stop` does not know that a node without a route is unready.
- A detach that keeps failing makes a new directory every second. Segment files of deleted indices stayed mapped for over 90 s after peers stopped, as on 0.4.0.
- The usage metrics count a removed backing index and omit an added one. `bench --shape=mixed --search-kinds=MANY_TERMS` reports wrong sums, probably through its own expectation.
- A node's own pause counts towards the 2 s after which it closes unread responses. A `filter_path` of 2,000 patterns can take a minute.
