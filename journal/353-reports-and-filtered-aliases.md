# Reports that grow with the cluster, filtered aliases, and settings without effect

## Reports

Every report built a Jackson tree of the whole answer, outside any budget. Now each reserves memory for the indices, copies or
nodes that it selects before it asks for them, and writes its answer in two passes, the first of which only measures. The repeated parts of a tree are
deferred nodes that exist only while they are written, which kept the endpoints' code as it was.

| Request | Before | Now |
|---|---|---|
| `_cat/*` | A tree, a list of lines and a string | Rows only; cells are formatted per pass |
| `_alias`, `_resolve/index`, `GET /INDEX` | A pass over all aliases for each index | One map per request |
| `_stats`, `_verify`, health by shard, templates, users, `_operations` | A tree or an uncharged buffer | Deferred nodes, charged |
| Snapshot listing, deletion and start | Every description at once, each with a mapping per index | One description at a time, compressed, with shared mappings |
| Health without `level` | Constant | Unchanged, and outside the budget so that it answers under overload |

The first version of `ReportMemoryIT` had 48 clients and reports of a few megabytes, and passed on 0.1.0: on two processors only two trees
exist at a time. It needed one report of 250,000 rows. The per-element charges are estimates from the record layouts, not measurements.

`_stats` always reported `failed: 0`. It now counts the started copies that did not answer.

## Filtered aliases

The coordinator wraps the query in a `bool` filter with one alternative per set of filters, selected by `_index`, so shards need no
change. The plain way to resolve search targets now refuses a filtered alias, so a new endpoint cannot read past a filter by accident. Elasticsearch
ignores the filter in a get; here that is a 400.

## Settings

| Setting | Decision |
|---|---|
| `auto_expand_replicas` | Implemented. Templates pair it with `number_of_replicas: 0`, so ignoring it left one copy. It never lowers the count below what the nodes can hold, because indices of 0.1.0 have it stored and would lose a replica at the upgrade. |
| `allocate`, allocation filters | Refused in new input. Making them work would have applied stored policies, such as 0 replicas in `warm`, at the upgrade. |
