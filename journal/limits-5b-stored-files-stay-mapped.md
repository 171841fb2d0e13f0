# limits-5b: Stored files stayed mapped until writes were refused

**Found by** the fix of [limits-5](limits-5-segments-exhaust-mappings.md), which counted these mappings but never released one. After reading about 49,000 files, a node answered writes with 429 until its restart.

**Fix.** From 40% of `vm.max_map_count`, each new mapping first evicts those of stored files, by the clock algorithm, down to 10% of the limit. The next read maps the file again.
A read takes no lock: the JVM refuses access to a closed arena, and the reader then maps the file. The mappings that keep deleted files readable for a scroll are never evicted.

**Rejected.** Evicting periodically: one search can map tens of thousands of files between two passes.

**Cost.** None below 26,212 mappings, except one flag per read. Above, an eviction is a handshake with all threads; it was not measured.

**Test.** `LazyMappingTest`.
