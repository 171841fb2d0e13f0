# Four hundred nodes, with overload detection

At 8.2M documents/s no healthy copy was removed, against about 200 before; one of three rack power losses stalled a bulk for 3.7 s and missed the 2.5 s target.

`docs/scaling.md` has the results, all from commit ebf031b. The 400 nodes used 204 core-hours in 26 minutes, and 40 nodes on
other machines 11. Later commits made Raft snapshots durable and changed error responses for deleted indices and
`_delete_by_query`; they did not run at this scale.

| | Entry 131 | Now |
|---|---|---|
| Removals at the maximum rate | 209; 193 | 0; 0 |
| Resignations for a slow disk at that rate | 66; 53 | 0; 0 |
| Maximum acknowledged rate, millions per second | 7.0; 8.0 | 8.2; 8.1 |
| The same until searchable | 3.8; 4.8 | 5.7; 5.6 |
| Maximum rate of 40 nodes | 0.76; 0.92; 0.92 | 0.71; 0.86; 0.84 |
| Bulk p99 after 50 s of warm-up, ms | 162–313 | 143–241 |
| Slowest bulk at the power loss, s | 1.96; 1.43; 1.36 | 1.74; 3.71; 1.50 |
| Slowest bulk during catch-up, s | 1.8 | 0.52 |
| Last node listening to green, s | 7.0; 6.8; 6.8 | 9.8; 5.9; 7.0 |
| First node listening to green, s | 10.5; 10.2; 10.7 | 14.6; 14.0; 11.4 |
| Creation of 6,000 shards; start of the whole cluster, s | 5.9; 17 | 8.5; 19 |
| Idle, percent of a core | 1.2 on 400 nodes | 1.6 on 40 nodes |

The machines differ between the campaigns, and the build has many changes, so no gain or loss is separated. The first maximum
run of entry 131 had colder JVMs. The scaling efficiency rose partly because the 40 nodes were slower. We did not record
fsync times, so we do not know whether any machine was as weak as those of entry 131.

Two scenarios were not repeated on 400 nodes. On commit 86b45bf, a silent cut of 2 minutes had a slowest bulk of 1.9 s and was
in sync after 7.2 s, and the idle controller leader used 25% of a core four minutes after a load.

## Open findings

- At the second power loss, nodes on one surviving machine and on two others asked to remove each other's copies, after 1.8 s without progress
  and with fast fsyncs. Pings on the control lane of one pair were slow for over 3 s too. We suspect the tunnels between
  those machines, and have no packet trace. None of these nodes assumed overload.
- Creating 6,000 shards made about 330 of the 400 nodes assume overload for some seconds. Episodes on 10 to 100 nodes also occurred at
  1.5M documents/s, where the machines are half idle. A disk that fails then is removed later (entry 230).
- After the silent cut, two copies needed 6.5 s longer than all others. That matches the longest delay between rejoin attempts;
  we did not confirm it.
- The controller leader changed once without a fault, while the generators created their indices.
