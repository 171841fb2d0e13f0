# search-13: Composite pages over addresses and keywords

The independent test of search found it. Pages omitted or repeated buckets, because keys are ordered by type first and `after` has no type.
Such a request now gets a 400, as a sort does. Converting addresses to text was rejected: a shard prunes by the order of its ordinals. `DifferingMappingsTest` shows it.
