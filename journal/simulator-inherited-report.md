# simulator-1: A new copy inherits the report of an unassigned one

**Found by** a sweep of the simulator at commit 000521b4: seeds 500124358 and 500133993, the only failures among 200,000.

**Cause.** A copy of a new shard had reported, and its node was declared lost but kept for another shard (leads-13). The node came back in the
same incarnation and got a new copy. Reports are kept by node and incarnation, so that copy started in sync without having files.

**Fix.** Each evaluation of a shard drops the reports of nodes without an assigned copy.

**Cost.** None.

**Test.** `PromotionTest#newCopyDoesNotInheritTheReportOfAnUnassignedOne`.
