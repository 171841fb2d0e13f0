# connectors-12: TSV does not escape a backslash (no bug)

**Found by** the independent test of connectors, as a lead. A line break and the two characters `\n` look alike.

**Why it stays.** Elasticsearch's `TextFormat` escapes only tabs and line breaks too, and the media type defines no escapes. Doubling backslashes would change every Windows path for existing readers.
CSV and JSON are lossless. The manual now states the escapes.
