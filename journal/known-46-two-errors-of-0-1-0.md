# known-46: Two searches of release 0.1.0 got status 500

Their causes were never recorded. 6,000 random `percentiles`, `percentile_ranks` and other metrics, half of them below `terms`, all got 200 from three nodes with nine shards per index.
The data had uniform, heavy-tailed, extreme and few distinct values. The t-digest that is the presumed cause is gone, so nothing was changed.
