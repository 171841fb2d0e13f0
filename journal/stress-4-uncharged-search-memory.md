# stress-4: One small search exhausted the heap

The independent stress test found it. Phrase occurrences, formatted doc values, unmapped paths and highlight tags multiply one document, and none was charged.
They now are, before or as they are allocated, so the search gets a 429. An estimate from term statistics was rejected for phrases: it would refuse ordinary large indices.
`LargeDocumentTest` and `HitRendererTest` show it.
