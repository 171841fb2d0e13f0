# library-6: syslog-ng lost the refused items of a partly failed bulk

Found by the independent test of clients. With lines of 30 KB and one shard that refused writes, up to 70 of 9,200 were missing.

**Cause.** A bulk above 1 MiB goes to several shards, and syslog-ng reads only the status of the request.

**Fix.** The manual limits a batch to 500 KB.

**Rejected.** Failing the whole request would duplicate its stored part at each resend.

**Second fix.** The node [holds the bulk](clients-2-request-level-429.md#third-fix-the-node-holds-the-bulk) and sends the refused items to another shard. If some remain after 8 s, it fails the whole request
after all, because a duplicate is better than a loss. The manual needs no batch limit.

**Tests.** `ShipperOutageIT.storesEachLineOnceWhileOneShardRefusesWrites` and `failsTheBulkOfSyslogNgIfAnItemRemainsRefused`.
