# The column engine on 400 nodes

## Question

The previous redesign was fine on 40 nodes and much worse on 400 ([594](594-mixed-traffic-at-scale.md)). Does the column engine, with turns of generated ids, pulled segments and one health policy, carry the mixed
traffic on 400 new JVMs and through a rack's power loss? One machine cannot answer that: the fan-out of a search, the number of coordinators per shard and the cost of the network all differ.
