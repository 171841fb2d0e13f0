# Read barrier or leases

The barrier stays, although leases serve 1.8 times as many gets: leases make safety depend on clocks and add their whole duration to every write stall.

Every get must prove that its copy is current. The barrier asks the other copies each time: two message delays on the
primary, four on a replica. The alternative is `benchmarks/experiments/read-lease.patch`: a passed barrier is valid for
500 ms, and a primary does nothing for 500 ms after its promotion and after each removal. An earlier form of the patch
passed 2,000 simulator seeds; the simulator's monotonic clocks do not drift.

## Gets

`seqstore bench --workload=get --keys=50000 --mapping=disabled`, 12 shards, 3 nodes of 4 cores on an otherwise idle
32-core AMD EPYC virtual machine. Three alternating runs of 6 s after 16 s of warm-up; no wrong answer.

| | Barrier | Lease |
|---|---|---|
| Gets/s, 64 connections | 48,720; 54,175; 54,941 | 100,929; 91,450; 97,931 |
| p99 ms | 3.64; 3.09; 3.08 | 2.22; 2.40; 2.21 |
| Server CPU µs per get | 148; 131; 133 | 81; 87; 81 |
| p50 ms, one connection | 1.00; 1.07; 1.05 | 0.56; 0.71; 0.54 |

## Write stalls

Longest write latency in simulated time, with 1 ms links and one write every 2 ms:

| | Barrier | Lease | Target |
|---|---|---|---|
| SIGTERM of the primary | 22 ms | 518 ms | 250 ms |
| kill -9 of the primary | 18 ms | 1,012 ms | 500 ms |
| kill -9 of a replica | 10 ms | 508 ms | 500 ms |

The patch waits twice after a primary dies, and a 50 ms lease would probably keep most of the gain within the targets.
The deciding objection is another: a virtual machine that is suspended together with its clock would resume with a valid
lease and serve stale documents, which P7 forbids. The main job is ingest, and searches pass one barrier per refresh
interval, so leases would help only gets. The price is that the barrier measured here does not reach the target of twice
OpenSearch's get throughput.

## Making the barrier cheaper

Measured on a shared machine at load average 70, so only the CPU column says much. Three alternating runs each:

| Version | Gets/s | CPU µs per get | Kept |
|---|---|---|---|
| The primary asks every required copy | 15,717; 9,471; 10,841 | 317; 322; 286 | |
| A replica's request confirms its own term: 4 messages, not 6 | 14,918; 14,639; 10,453 | 281; 248; 348 | Yes: less code and fewer messages, though the gain is within the noise |
| Also start the barriers of all shards of an event loop together | 11,624; 11,738; 10,236 | 336; 280; 318 | No |

Starting barriers together was expected to divide the frames by three. It showed no gain, presumably because a
closed-loop client pays for the wait, and it let one stalled shard delay the others. Its code is in the commit "Detect
slow disks sooner and batch read barriers across shards".

Not built: the reading replica could collect the confirmations itself, while the primary only names the required set.
That takes two message delays on every copy and needs no clock, but departs from the design's wording.
It was later built, measured and reverted for that reason: see [171](171-get-throughput.md).
