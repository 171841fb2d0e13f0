# connectors-6: A deleted user drained a node through a paused node

Found by the independent test of the clients and connectors. It is the remainder of
[security-6](security-6-paused-node-commits-for-deleted-user.md), which has the cause, fix and test.
