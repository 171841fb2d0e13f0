# The write rate limit

Each primary admits `index.write.rate_limit` divided by the number of shards.

| Option | Outcome |
|---|---|
| Coordinators lease budget from one node | Rejected. It needs an owner, a failover and a rule for an unreachable owner, and is exact only between leases. |
| Each coordinator takes limit / nodes | Rejected. A client that uses one node would get a fraction. |
| Each primary takes limit / shards | Chosen. Every write passes exactly one primary. A skewed `routing` gets less than the limit, and a refused bulk has already been parsed and sent. |

A request is admitted while the shard is at most a second ahead, whatever its size, because a bulk above the burst could otherwise never succeed.
An attempt after an unknown outcome is never refused, since 429 promises that nothing was applied. It is charged, so a failover can charge a request twice.

The wait travels at the end of the error's reason. Errors cross nodes as status, type and reason, and a bulk item has no headers either.
The type is `circuit_breaking_exception`, which shippers retry. Release 0.3.0 stored any `index.write.*` key without effect, so a stored value that does not parse means no limit.
