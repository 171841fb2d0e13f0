# known-26: `cardinality` counted -0.0 and 0.0 once

The comparison with OpenSearch found it. Whole doubles were hashed as integers, which have one zero, while `terms` shows two buckets.
`UnusualInputTest.countsBothZerosAsTheTermsAggregationDoes` shows it.

The rounding of bounds on `float` and `half_float` stays. Without it, `gte: 0.1` can miss a document that was written as 0.1.
