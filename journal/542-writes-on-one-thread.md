# Small writes on one thread

**Not on main;** the code is in commit 3c681986. Not ported: it gains 3 µs, and puts encoding and TLS on the shard loop.

While a node gets little, a bulk of up to 256 KiB is read, parsed, compressed, stamped and answered on the shard loop. That removes 4 of 24 context switches per bulk, and about 3 µs per document in `dashboards`.

## Roofline

A warm `dashboards` cluster spent 3,900 µs per bulk on the write path: a fifth on wake-ups, a sixth on the log's system calls, a ninth on sockets, and half in user code. The physics are
three fsyncs of 215 µs, five loopback messages, and 300 µs of validation and zstd: about 1,700 µs, or 17 per document. The same threads take 1,570 µs per bulk at nine times the bulk rate.
The difference is cold caches: the loop sleeps for 5 ms between events, and its profile is flat.

## Options

| Option | Result |
|---|---|
| HTTP always on the shard loops | Rejected in [072](072-http-threads.md) and [171](171-get-throughput.md): gets lose a quarter, and TLS handshakes and floods delay replication |
| Sharing only on nodes of two cores | Would help the benchmark and not the user's nodes of four. Not built. |
| **Connections move to the thread that suits their requests** | Chosen |

A connection starts on an HTTP thread, which does its TLS handshake. After four consecutive requests that prefer another thread, it is registered with that one, between two requests.
`InlineWritePolicy` ends the preference when the node gets over 4 MiB per 100 ms, counting 16 KiB per request. A request that takes
longer than 5 ns per byte counts by its time, so tiny items, or a node that has just started, cannot occupy the loop.

| µs per document in HTTP, shard and log threads; indexing off | Run 1 | Run 2 |
|---|---|---|
| Before: HTTP thread, worker, shard loop | 56.7 | 55.7 |
| One thread | 52.0 | 55.0 |

The host was contended during these runs, which raised all figures by a third.

## Wrong guesses

- **Four hand-offs cost 5 µs.** The 15 µs of the HTTP threads disappeared, and the loop gained 10 to 12. Cold code costs the same on any thread.
- **One other request should send a connection back.** The load generator sends searches on the connections of its bulks, so a third of the bulks stayed on the HTTP thread, and that build was no cheaper than its parent.

Compressed bodies are still inflated and parsed on a worker, because their size is not known beforehand. With several shard loops, from eight cores on, a connection and its shard are usually on different ones.

## Release 0.4.0

Only the cheapest hop is gone: the response of a bulk of up to 1,024 items is rendered on its connection's thread, and no longer on a worker in between. See [655](655-write-path-cpu.md).
