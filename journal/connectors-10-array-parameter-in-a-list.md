# connectors-10: `IN (?list)` matches nothing for an array (no bug)

**Found by** the independent test of connectors, as a lead. With `[1, 2]`, `WHERE n IN (?list)` counts 0.

**Why it stays.** An array is one cell with several values, and a comparison with such a cell is null, with a warning that names the expression. Elasticsearch does the same; its pull request 134713 only proposes to expand the array.
The manual now names `MV_CONTAINS(?list, n)`.

**Test.** `EsqlApiIT.takesAnArrayParameterAsOneCell`.
