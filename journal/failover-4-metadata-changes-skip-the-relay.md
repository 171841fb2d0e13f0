# Metadata changes failed across a link that writes bypassed

Found by the independent test of failover. With one broken link, `PUT _mapping` and a rollover got 503, and settings and write blocks were not acknowledged, while writes went through a relay.

## Cause

`MetadataAccess`, node statistics, tasks and async searches called `Transport` directly. Only `Peers` knows the relays.

## Fix

They send through `Peers`. Such a request may be the first to meet the broken link, and is failed when the relay is found, so `Peers.sendIdempotentRequest` repeats it once.
`Revocations` and `CertificateMonitor` still use the direct link.

## Cost

One map lookup per request. A request whose timeout is below the 2.3 s that finding a relay takes still fails if it is the first.

## Tests

`SilenceMonitorTest#idempotentRequestThatFindsTheLinkBrokenIsRepeatedThroughTheRelay`, and `ImpairedLinkIT#metadataChangesCrossABrokenLinkThroughTheRelay`.
