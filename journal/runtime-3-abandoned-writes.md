# runtime-3: Clients that time out and retry during an outage end the surviving node

**Found** by the independent test of failure handling. 2,000 clients sent small writes with `timeout=2m` to an unavailable shard, and disconnected
after 1 s. A 512 MB heap lasted 60 s.

**Cause.** A write was charged only for its body, and was retried until its timeout without a client.

**Fix.** The [limit on handlers](stress-10-abandoned-requests.md) bounds the memory. That alone would let abandoned writes displace those to healthy indices,
so a shard request whose clients have all disconnected ends once it is 1 s old. It still gets that second, because some clients close right after sending. An attempt that outlives its
request no longer refers to the request.

**Test.** `RequestMemoryIT.endsTheWaitsOfDisconnectedClients`.
