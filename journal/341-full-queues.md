# A full queue refuses

A connection whose queue is full replaces a large response with status 429, and still carries small ones.

## Problem

`InboundConnection` discarded any response once a sixteenth of the heap was queued. Three pages of 15 MB fill that on a 512 MB
heap, and the next search, or an unrelated `_count`, waited for its 300 s timeout. `LargePageIT` pauses the coordinator for
400 ms at a time, which fills the queue at once; on 0.1.0 its `_count` gets no answer within 60 s.

## Options

These were weighed, and only the last was built.

| Option | Outcome |
|---|---|
| Queue every response | The requests that were already accepted can produce more than the heap. |
| Stop reading requests while the queue is full | The same, and pings and small requests wait behind the pause. |
| Refuse requests before they run | A `_count` is refused because of other clients' pages. |
| Replace a response above 64 KB with a failure (chosen) | Bounded, immediate, and small requests are answered. |

The request has run by then, so this 429 does not mean "no effect". A coordinator treats any failure of a write attempt as
an unknown outcome and retries it with its request id, and a scroll repeats a lost page. If small frames add as much again as
the limit, the connection closes, which fails its requests at once.

The search budget had the same effect one layer up: unread pages are charged beyond the limit, and then even the few bytes of
a count are refused. Requests of at most 256 KB may now exceed the limit by an eighth in total.

## The other queues

| Queue | When full | Why nobody waits in vain |
|---|---|---|
| Outbound requests | The request fails as not delivered | |
| Outbound one-way messages | Dropped | Replication and Raft resend on timers, heartbeats repeat, search contexts expire, and a replica without an offer builds the segment itself. |
| A response above the frame limit of 512 MB | Threw on the handler's thread; now a 400 | |
| `BoundedExecutors`, password checks | 429 | |
| `OfferQueue` | Dropped | As for a lost offer |
| `ShardLoop`, search and indexing pools | Unbounded behind an admission limit; they discard only after shutdown | The transport closes then. |

`ShardLoop` did lose a task if the tick before it threw, and one failing poller skipped the later ones. Each now runs on its own.
`PeriodicTasks` replaces `scheduleWithFixedDelay`, which cancels a task at its first exception, and a test finds any other caller.
