# A connection names both ends

A destination is a node name with an endpoint, and the receiver refuses a connection that was meant for another name.

## Problem

The handshake of 0.1.0 named only the sender, and a reply counted for whichever node had been dialed. When a controller
restarted on the address of another, the leader counted its acknowledgment twice, and 2 of 5 controllers committed a change.
`AddressReuseIT` reproduces it with five processes and a hosts file: 0.1.0 acknowledges the change, and 0.2.0 answers 503.

## Options

| Option | Outcome |
|---|---|
| The responder's name in each reply | Every protocol would need its own check, and a one-way message would still be acted on by the wrong node. |
| The certificate's name | It needs security, and one certificate may serve several nodes. |
| The receiver answers the handshake, and the sender waits | One more round trip for each connection, during a failover. |
| The sender names the receiver (chosen) | No round trip: the receiver discards everything behind a handshake that it refuses. `Transport` takes a `NodeAddress`, so no caller can omit the name. |

A refused request was certainly not delivered, which lets a write retry without an unknown outcome. The receiver no longer
closes the socket after its refusal, because a close with unread input resets the connection and can lose the reason. The
sender closes it, or the 10 s handshake timeout does. Refusals are logged once a minute each.

## In the simulator

The fault `ADDRESS_REUSE` sends a stopped controller's connections to another, where the transport's own `Handshake` decides.
Raft messages name their sender, so the double count of 0.1.0 cannot recur with the new library even without the rule. The
rule still matters: a controller with an erased disk asks all the others for their state before it votes, and one peer could
answer for both. With the mutation `ACCEPT_CONNECTION_FOR_ANOTHER_NODE`, it then elects a peer that lacks committed
entries. The nodes notice the loss, and the cluster serves no metadata until an operator accepts it.

## Refusing release 0.1.0

The first version raised the handshake's version number. Release 0.1.0 then closes the connection without a reply, so neither
log names both releases. The handshake now keeps the layout of 0.1.0 as a prefix, with a sentence in place of the cluster
name. Release 0.1.0 refuses that as a foreign cluster and quotes it, on both sides. A handshake that ends after the prefix
comes from 0.1.0.
