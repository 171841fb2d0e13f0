# Resend timeouts follow the round trip

On saturated shard loops, probes, repeated term confirmations and their answers were up to half of all replication messages. Their first timeout is now three times the
host's recent round trip, from the earlier 20 or 60 ms up to 320 ms.
