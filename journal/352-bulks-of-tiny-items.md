# Bulks of tiny items, and the action lines of real clients

A bulk that needs too much memory is written in slices, and its response is held compressed and expanded as the client reads.

## Problem

260,000 items in 6.5 MB got 413 on a 512 MB heap, because each item was charged 400 bytes. Vector drops such a bulk, and Logstash
retries it for ever. The charge was right: the largest body holds 3 million items, whose response alone is 600 MB.

| Option | Outcome |
|---|---|
| Answer 429 | Rejected: the retry can never succeed. |
| Admit one request above the limit | Rejected: it fixes the example, and the largest body ends in `OutOfMemoryError`. |
| Store the first items, and give the rest 429 | Rejected: several shippers discard failed items, and the response is no smaller. |
| Send each slice's results at once | Rejected: the status and `errors` come first, and depend on every item. |
| Slices, with the rendered results kept as zstd | Chosen. A node with a 256 MB heap sends a response of over 500 MB. |

A sliced body is parsed twice, so that a malformed action line still fails the request before anything is written. A bulk that fits one
slice takes the old path. A slice also ends at 1,000 indices, which removed that 413 too.

## Action lines

- pino-elasticsearch sends `op_type` inside `index`, and winston-elasticsearch a key after the action. A key that looks like a second action or a
  misplaced field is still refused, because ignoring it would drop a write or its id.
- elasticdump sends `index` with an id, and exits with 0 when a data stream refuses every item. Documenting `--bulkAction=create` would leave
  that trap, so in a bulk such an item is a `create`. It cannot overwrite anything.

## Unpaired surrogates in field names

The plan was to keep the bytes and parse with Jackson's character-based parser where needed. In 2.23 both of its parsers refuse such a name,
so one document would also break every page of hits in the Java client. The validator overwrites the escape with `\ufffd`, which has the same length.
