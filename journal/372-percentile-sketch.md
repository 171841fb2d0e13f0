# Percentiles that do not depend on the merge order

`percentiles` answered 500 in 7 of 30 identical requests: t-digest 3.3 throws `ArrayIndexOutOfBoundsException` in `MergingDigest.merge` for some sequences of added values and digests, and the sequence
was the order in which shards finished.

| Option | Result |
|---|---|
| Add the other digest's centroids one by one | Avoids that call, but the answer still changes with the shard count and from one request to the next. |
| A logarithmic histogram with a fixed relative error (HdrHistogram, DDSketch) | Independent of order, but a day of epoch milliseconds falls into one bin, and a status code of 200 is no longer 200. |
| **Bins of doubles that share a prefix, as fine as 2,000 bins allow** | Chosen. The prefix length is a function of the set of values, so merges commute. |

The first two were rejected by reasoning, not measured. Each bin keeps its lowest and highest value, so a repeated value stays exact, and so does any field with up to 2,000 distinct values.
`QuantileSketchTest` requires a rank error below 0.1% for 200,000 uniform, log-normal, timestamp and mostly-zero values, and equal results for any merge order. A full sketch takes 48 KB, where a digest was charged 32 KB.

The weak case is a narrow cluster beside more than 1,000 values spread over many orders of magnitude: the cluster shares few bins. The error in value stays within one bin.

The t-digest dependency is gone; its last commit is 8bc1a31.

One of 20 new seeds (7019) then failed the comparison with OpenSearch: its median of 2,000 uniform ids was 1,013, ours 991, with a tolerance of 20. The oracle was
an estimate. The test now computes the exact percentiles from the values that OpenSearch returns, with a tolerance of 0.000001.
