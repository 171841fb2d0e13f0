# Running the documented commands

A model ran the commands and examples of the README and the docs from clones of ebf031b, and all 255 steps passed, after earlier runs had found five faults in the docs.

## Method

A script extracted the code blocks from the pages and replaced only hosts, ports, paths, sizes and durations. It followed the
procedures in prose and tables step by step, and checked statuses and document counts. It ran on 8 cores of a shared machine.

| Page | What ran |
|---|---|
| README | `demo` with an empty Maven cache: 52 s. On 2 cores, at 888301b: 53 s with an empty cache and 24 s once built. |
| Operations, cluster | The distribution; `systemd-analyze verify`; the unit's `Exec` lines as an unprivileged user, including the ahead-of-time cache; restart, disk replacement, adding, draining and removing a node, replacing a controller, all four reroute commands, the rejoin timeout, `recover-metadata`, and salvage after damage to a segment and to `wal/control` |
| Security, backup, API | Certificates, their renewal and a new admin password; users, roles and keys; snapshot, restore and renamed restore; the lifecycle and change feed examples; 24 unsupported features, each refused by name |
| Commands, clients | Every command; rsyslog 8.2302, syslog-ng 3.38 and elasticdump 6.131 with the printed configurations; `promtool` on the alert rules and on `/metrics` |
| Performance, scaling, search index | `scripts/benchmark`; `scripts/compare` on three systems for 3 s; each `scripts/scale` step on four loopback addresses; each indexing variant on a few thousand documents |
| Testing, simulator, search | `check-promises` for 8 s, one fault scenario, 201 seeds and the differential test |

`scripts/install-test-tools` and the OpenSearch installation passed on an earlier commit of the same day.

## Faults found

| Fault | Fix |
|---|---|
| The rsyslog example stored no `@timestamp`, so a time range matched none of its 1,000 documents. | It has a template. |
| The indexing benchmark called the default `java`, which was version 17. | It uses `bin/find-java.sh`. |
| The procedures call `seqstore`, which the installation did not put on the `PATH`. | The installation links it. |
| The salvage steps did not say which index a copy directory belongs to. | They name the `uuid` column. |
| `check-promises record` left an untracked file in the checkout. | Git ignores it. |

In one run, a flipped byte cost the salvage a whole batch, 5,000 of 20,000 short lines. The docs state that loss for batch metadata,
which includes client-supplied ids.

## Input files

A generator rewrote seven sample files in 170 ways, such as other line endings, encodings, whitespace and value formats: a text log
and NDJSON for `ingest`, a bulk, a search, a node configuration, a key and a certificate. None was misread or caused a crash.
One harmless form is refused, with the file's name: a certificate with trailing spaces. A query in Unicode NFD does not match text
in NFC, because the standard analyzer does not normalize.

## Not run

| What | Why |
|---|---|
| `systemctl`, and so the unit's sandbox options | The machine does not run systemd. |
| Filebeat, Logstash, Fluent Bit, Fluentd, Vector, OpenTelemetry Collector, Grafana | No build was found in the reachable package registries. |
| The long fault suite, `ModelFaultIT`, `SoakIT`, the whole test command, the other `compare` scenarios, the full-disk procedure | They are left to the test and benchmark runs. |
