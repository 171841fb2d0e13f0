# Background tasks stay in one node's memory

`_async_search` and `_delete_by_query?wait_for_completion=false` run on the node that received them. The id names that node, and any other forwards the request for a result.

| Option | Result |
|---|---|
| Results in a system index | They survive a restart, but each slow search becomes a replicated write, and fails when writes are blocked. |
| Always answer synchronously | A client that polls would time out on exactly the searches for which it polls. |
| Results in memory, within a share per caller | Chosen. After a restart the id gets 404, and the client searches again. |

There are no partial results. None of the options was timed.
