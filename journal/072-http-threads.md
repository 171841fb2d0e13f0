# Threads for HTTP

One HTTP I/O thread per four cores served 17 to 36% more gets than one per core on an overloaded machine; [271](271-get-variance.md) later chose one per two cores.

## Problem

With one I/O thread per core, wrk (64 connections, Zipf ids among 1,000,000, three nodes of four cores) got 39,000 to
44,000 gets/s and 13,000 to 15,000 PUTs/s. The nodes used under half of their cores. Of the get profile, decoding HTTP
and rendering JSON took 2%. System calls took over 40%: writing the response 12%, `epoll_wait` 8%, sending read barriers
8%, waking an HTTP thread from the shard thread 6%, and socket reads 5%. Decompressing blocks took 9%.

## Options

The same workload with 200,000 ids, alternating, as gets/s and server CPU µs per get. The machine's load average was 58
to 96 and these cores were shared, so only the ratios count, and they probably overstate the cost of a wake-up.

| HTTP runs on | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Four threads | 9,838; 260 | 15,323; 202 | 10,417; 219 |
| One thread (chosen) | 13,428; 212 | 17,988; 145 | Did not finish in the time limit |
| The shard thread | 13,150; 186 | 17,316; 139 | 13,188; 159 |

The shard thread is cheapest, but no faster, and TLS handshakes and large request bodies would then delay replication.
