# The controllers had no quorum above a round trip of 500 ms

Found by the independent test of the core. With one controller down and a slow link between the others, every request that confirms the metadata got 503, and no node was ready.

## Causes

Raft was not at fault: in the simulator it elected a leader at a round trip of 2 s, because its timeouts grow.

1. Every request for a member's status timed out after 500 ms. The leader confirms each read with them, and a rebooted controller needs them before it votes.
2. Readiness gave the confirmation 350 ms, and then the pings of the controllers 350 ms.

## Fix

A caller that acts on each status as it arrives waits for 3 s, which a silent member does not prolong. One that waits for all, such as `safe_to_stop`, waits for twice the member's last round trip, and at least 500 ms.
The pings of the readiness probe continue after it has answered, and a late majority counts for the probes of the next minute, as long as confirmations succeed.

## Cost

The first probe after the link slows gets 503. After a late majority, a silent loss of the quorum shows up to 3 s later. A confirmed read takes up to two round trips, and health reports allow it 3 s.

## Tests

`SlowControllerLinkScenarioTest`, and `ControllerLinkIT#twoControllersWithASlowLinkKeepTheirQuorum`. Its first version waited for one successful probe, and passed without the fix,
because the proxy delivers in bursts.
