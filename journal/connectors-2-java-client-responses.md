# connectors-2: The Java client could not decode several responses

Found by the independent test of the clients and connectors. The client threw on status 200 from `_xpack`, `_nodes`,
`_nodes/stats`, `_stats`, `_ilm/explain`, a snapshot's `_status`, `_security/_authenticate` and the listings of roles and keys.

**Cause.** It refuses a response without a field that Elasticsearch's specification requires, and its test called few endpoints.

**Fix.** The responses have those fields. A counter that is not measured is 0, which is what untyped clients already read for
a missing one; an unknown share of a snapshot is -1. A listed role has empty `applications` and `metadata`, so those are
accepted when it is stored again.

**Test.** `JavaClientEndpointsIT`.
