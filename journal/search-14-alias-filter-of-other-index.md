# search-14: An alias filter was parsed on other indices

The independent test of search found it. The filters of all indices form one query, whose clauses each shard parsed, so differing types gave a 400.
A `bool` whose first filter excludes the index now skips its other clauses. That needs no new message. `DifferingMappingsTest` shows it.
