# Parsing and answering a bulk request

A byte-level validator, action lines matched by comparison and response templates bring the HTTP layer to 0.8 to 1.1 µs per document, socket calls included, against a goal of 1 µs.

## Problem

Replication and storage have a budget of about 6 µs per document, and Jackson's tokenizer alone takes 1 to 2 µs. The
coordinator needs no values from a document: only where it ends, and that every later parser will accept it.

## Options

`BulkParserBenchmark`, nanoseconds per 500-byte document. These are means of three 1 s iterations on a heavily shared
machine; JMH's error intervals were often as large as the mean, so only factors of two mean anything.

| Action lines | Chosen parser, ASCII / non-ASCII | Jackson tokens only, ASCII / non-ASCII |
|---|---|---|
| Identical, generated ids | 664 / 910 | 1,582 / 2,127 |
| Differing in the id | 812 / 795 | 2,024 / 2,337 |
| Differing in the routing, so every line misses the cache | 2,087 / 2,688 | 1,768 / 1,895 |

- **Validator.** It scans strings eight bytes at a time and finds the line feed as a side effect, so there is no separate
  pass to split lines. The first row shows the gain, about 0.9 µs.
- **Action line cache.** The third row is the cost without it, so it gains about 1.3 µs by itself. That row is also a
  known weakness: a routing or an external version that differs on every line creates one Jackson parser per line, and
  loses to a single tokenizer. A second hand-written parser for that case did not seem worth its code.
- **Response templates.** The plan was to special-case the `filter_path` forms of known shippers. Instead, one result with
  placeholders goes through the general filter and is split into fragments, which serves every form with one code path.
  A generator-based renderer was not built, so this change has no gain figure of its own.

## In the server

Three async-profiler runs on three nodes with nothing indexed, in µs per document (samples divided by documents):

| Stage | 2 replicas, closed loop | 2 replicas, 200,000/s | No replicas, closed loop |
|---|---|---|---|
| Validation | 0.23 | 0.25 | 0.29 |
| Action lines and item lists | 0.07 | 0.08 | 0.05 |
| Rendering | 0.11 | 0.17 | 0.11 |
| Socket reads (replication's too), decoding, body copy | 0.20 | 0.24 | 0.11 |
| Sending | 0.17 | 0.20 | 0.13 |
| Routing, futures, thread changes | 0.16 | 0.20 | 0.14 |
| Total | 0.94 | 1.14 | 0.83 |

A wrong guess: that code which runs once per bulk would be invisible. It is about a third of the total, and its stacks
still had interpreter adapters after 50 s, because a node has then seen only a few thousand bulks.

## Bugs found

Review found that an item's error quotes the URL's defaults, so a 10 KB `pipeline` parameter with 50,000 tiny items needed
a 500 MB response. Items are now charged to the memory budget with those defaults.
