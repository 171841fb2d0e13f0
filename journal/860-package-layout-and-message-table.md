# Package layout, class names, and one table of messages

## Problem

A review of release 0.3.0 found several jobs in `node.shard`, `node.catalog` and `search.query`, which had since grown to 30, 40 and 49
classes. "Snapshot" had four meanings, "segment" and "catalog" two each. Message numbers were in two `MessageTypes` classes, in the
ordinals of an enum and in three private constants, and nothing tied a number to its feature level.

## Packages

A split costs encapsulation, because Java has no visibility for subpackages. A program on the compiler API counted the declarations that
each candidate would make public, and changed only those.

| Split | Declarations made public | Result |
|---|---|---|
| `node.shard`, `node.catalog`, `search.query` and two parts of `node.search`, into 15 new packages | about 160 | Done |
| Restores out of `node.snapshot` | 24 | Done |
| The 11 function classes out of `node.esql` | 82 | Rejected: nearly all of its data model would be public |
| Readers and writers of `search.index.format` | not counted | Rejected: both sides share the constants of one layout |

A subpackage and its parent may refer to each other. The split groups classes for the reader, and adds no layer.

## Names

`Segment` stays with the search index, as in Lucene, and storage has `HistorySegment`. Class names are unique across the main sources,
except in `migration.v1`, a frozen copy that should stay comparable with release 0.1.0. Variables and accessors of `MappedFields` are
still called `catalog`, in about 60 files.

## Messages

| Option | Result |
|---|---|
| An enum as the parameter of every send | Rejected. A relay forwards types of a later release, which an enum cannot hold. |
| Check against the cluster's level | Rejected. The relay and the pull of segments are used between upgraded nodes before the finalization. |
| Check against the handshake of the connection | Rejected. Frames are queued before the handshake is answered. |
| Numbers in one table, checked against the cluster's level or else the receiver's registered release | Chosen |

A refused request fails with 503 as undelivered, as it did when the old node answered it. A handler can be registered only for a declared
type. The check reads the same metadata as the senders: the level that a listener gives the transport lags that metadata, and would
refuse correct sends just after a finalization. The first version also refused the oldest types between the level-1 releases that the
transport's tests construct, so types of the lowest supported level are never checked.

`FileFormat` has the level of each file, and its plain writers accept only formats of the lowest supported level. The level belongs to the
kind of file, so a second version of one kind still needs a test of the level by its writer.

## Decisions without I/O

Rollover and lifecycle already had planners. `CompactionTrigger` has the eight fields that decide when to compact. It asks a probe for
measurements instead of receiving them, because two of the three read every segment and are rarely needed. The steps within one
compaction still alternate with I/O: each depends on the free space after the previous one. `RestoreEntry` decides who resumes a restore.
