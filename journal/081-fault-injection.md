# Injecting faults without root and without the server's help

Partitions come from per-node hosts files with a TCP proxy, and disk faults from a Java agent on the JDK's file channel,
so the default test command needs no privileges and the server cannot overlook a call site.

Each choice was made by reasoning; the rejected options were not built.

## Partitions

| Option | Verdict |
|---|---|
| Network namespaces with packet filters | The most realistic, but needs root. Real partitions were run on separate machines instead. |
| Dropping frames in the transport | Cannot hold a connection close or deliver messages late. Kept for the loss of single messages. |
| One proxy per destination | Cannot tell the sender, so no partial or one-way partition |
| One proxy per pair, selected with `-Djdk.net.hosts.file` | Chosen. Every node publishes one name, which each peer resolves differently. |

The proxy accepts and then closes a connection to a dead node, where a real network refuses it.

## Disks

`kill -9` keeps the page cache, so it passes with no fsync at all.

| Option | Verdict |
|---|---|
| Fault points in the storage module | They miss Ratis and the search index, and cannot show that an fsync is missing. |
| `LD_PRELOAD`, FUSE or device-mapper | Need a C compiler or root |
| A replacement default `FileSystemProvider` | Has to wrap every path and channel type |
| An agent that rewrites `FileChannelImpl.write` and `force` | Chosen: about 90 lines with the JDK's class-file API |

The JVM ignores a failed transformation, which would turn every power loss into a plain kill, so `FaultAgentTest` checks the
agent itself. Unsynced directory changes and writes through memory mappings are not undone.
