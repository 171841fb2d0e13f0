# Faults under overload stalled writes, and a paused node kept returning

Found by the project's own measurements ([676](676-primaries-leave-slow-nodes.md), [721](721-warm-up-before-primaries.md)). Under overload, a replica that was cut off from its primary stayed for 5 to 8 s.
A node that was paused most of the time was admitted and removed again and again.

## Cause

Overload excused a node that answered no ping, because congestion delays pings too. And each brief absence of the paused node discarded the measurements of its links, so it returned as healthy.

## Fix

A silent node loses its excuse after five times the recent delay of pings, and at least 2.5 s. Only congested links still give it 8 s. An impaired link stays impaired through an absence of the same process,
and no copy is admitted that the primary would remove for its link.

## What remains

A slow disk still takes 20 s under overload, and a blocked one 8 s: their first seconds look like a saturated disk ([230](230-overload-or-fault.md)). The requests that a mostly paused node coordinates were not measured again.

## Cost

A node that returns from a partition with impaired links needs two fast pings, about 0.5 s, before its copies are admitted.

## Tests

`OverloadScenarioTest#cutOffReplicaLeaves*`, and `SlowNodeScenarioTest#mostlyPausedNodeIsNotAdmittedAgain*`, which had nine admissions before.
