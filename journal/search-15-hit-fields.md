# search-15: Fields and highlights omitted values

The independent test of search found it. Multi-fields past the limit and flattened fields had no `fields`, an ignored integer had one, and a sloppy phrase had no highlight.

Numbers are now checked by the indexer's own `ValueEncoder`. Untyped names come from each hit's source. A phrase whose nearest occurrences exceed the slop slides a window over the others.
`HitFieldsTest` and `HitRendererTest` show it.
