# Write latency during catch-up

Slow bulks queued behind the replays of the returning node's other copies, so a copy now defers its admission until those end.
