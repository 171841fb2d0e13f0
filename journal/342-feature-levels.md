# Feature levels and extensible encodings

One number in the metadata says what may be written, and length-delimited records let messages and metadata gain fields.

## Problem

Release 0.1.0 had one wire version, records without a length and no notion of a peer's release. Any new field broke a mixed
cluster, and any new format removed the way back without saying so.

## Encoding

The options were compared by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| Tagged fields, as in Protocol Buffers | A tag for each field on the write path, and a rewrite of about 60 codecs. |
| A negotiated version in every reader and writer, as in Elasticsearch | No extra bytes, but a message is encoded before its connection is known, one metadata record goes to many peers and to disk, and every codec branches. |
| A length before each record, with optional trailing fields (chosen) | One byte for a small record, and the codecs keep their form. A whole message needs nothing, since its frame has a length. |

`writeRecord` reserves one byte and moves the fields if they exceed 127. For a replication message that would copy every batch
once more, so `writeLargeRecord` pads the length to five bytes. The get response used an empty payload for "not found", which a
trailing field would have turned into a document; it now has a flag.

A build cannot carry a field that it does not know through a decoded record. Metadata fields are therefore omitted while they
have their default and set only after finalization, and the checksum of the state stops a node that would drop one.

## The level

- It is a metadata entry that the leader plans, so a rollback's registration and a finalization are ordered, and the second of
  them fails. A check in the REST handler would race.
- The handshake has the release, its range and the level that the sender knows. A release that cannot run at the level is
  refused before it receives metadata or votes.
- A data directory records its level before a new format is written. Format versions alone would stop an old release too, but
  only after it had recovered its log and written files.
- The file is first written when the node joins, not at startup, so a refused node records nothing. A corrupt one is rewritten:
  refusing to start would turn one bad sector into an outage, and the handshake and the format versions still hold.
- A new cluster takes the highest level of its first node. Starting at the lowest would make every new cluster need a finalization.
- An index setting is checked by the leader and when a template is stored. Without the second check, an old node would
  fail the first write that creates an index from that template.

## Test

`RollingUpgradeIT` restarts ten sets of nodes in a six-node cluster under load. One run acknowledged 70,380 log writes and 9,405
register writes, with no unknown outcome, no file copy and no violation. The only failed writes were those sent to a node while
it was restarting. Extending the check to gets failed at first, wrongly: the workload also sends gets that name one copy with
`_only_nodes`, and 503 is the right answer while that copy is away.
