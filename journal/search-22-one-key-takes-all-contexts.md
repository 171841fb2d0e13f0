# search-22: One key took all scrolls and points in time

A read key could hold all 500 for 24 hours, and other tenants got 429. The same held for their heap, and for the 3,000 contexts of a data node, which
the scrolls of six coordinators fill, after which every search of that node is refused.

**Fix.** Each of those limits is a `SharedQuota`: an owner, which is a user or an API key, holds no more than stays free. `DELETE /_pit/_all` frees all points in time.
The owner is appended to the query and opening messages. A node of 0.3.0 ignores it, and its own requests have no owner.

| Option | Why not |
|---|---|
| A fixed share, such as a fifth | Five owners fill the node, and a single tenant loses four fifths. |
| Ending the oldest context of the largest owner | It breaks a running export instead of refusing a new one. |

**Cost.** The only user of a secured cluster gets 250 instead of 500. Without security there is no owner, and nothing changes.

**Tests.** `SharedQuotaTest`, `SecuredClusterIT.oneKeyLeavesScrollsAndPointsInTimeForOthers`.
