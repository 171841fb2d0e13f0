# Healthy copies were removed under load

Found by the project's own runs: 991 copies on 400 nodes, and 16 on 40. [920](920-breaking-the-feedback.md) has the causes, the fix, its cost and its tests.

On 20 machines, the mixed traffic now removes none, also at twice their capacity. The runs on 40 and 400 nodes were not repeated.
