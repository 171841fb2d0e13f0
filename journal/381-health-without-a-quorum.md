# Health without a quorum

With two of three nodes killed, the third reported 20 green shards in its metrics, answered `ready`, and kept a green status page.
Each read the node's last metadata, in which the dead nodes were still in sync, because no controller could commit their absence.

| Option | Result |
|---|---|
| Track the age of the last answer from the leader | Rejected. A poll of idle metadata is open for seconds, so a short limit needs extra traffic from every idle node, and a long one shows green for that long. |
| Ask the leader for a linearizable read at each report | Chosen. It costs nothing while nobody asks, and concurrent requests share one read. The limit of 3 s outlasts an election. |

Elasticsearch's responses have no fourth color that every client parses, so they say red. The metrics say `unknown`, so that the alert for
shards that refuse writes does not fire for shards that accept them.

Readiness fails without a quorum although writes by index name still work. A load balancer that drops unready nodes then drops all of
them. The alternative leaves a node in rotation that is cut off alone and answers 503 to nearly everything, which is the more common fault.

The alert rules had only been checked for the names of their series. The test now evaluates them with `promtool` on real scrapes.
`seqstore_cluster_absent_node` has series only for absent nodes: one per node would be 160,000 series on 400 nodes.

The status page had the same fault in the browser, since its request had no timeout. Its lag also ignored copies that are out of sync, which are
the only ones that lag. An absent copy reports nothing, so its primary's retention floor stands in. That distance includes the 131,072
voids of a promotion, so the page calls it sequence numbers, not operations.
