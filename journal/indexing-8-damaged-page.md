# indexing-8: A damaged search page was served

The independent test of indexing found it. A page counted as verified for 60 s, cached matches read no page, and an open view never repeated its verification.

The first fix made cache entries and open views expire with the verification. That left the 60 s, and computed each repeated query again every minute.
Now every search verifies the pages that it reads, so a cached value always comes from verified pages and needs no expiry. `DamagedPageTest` shows it.

Wrong guess: that this is too slow. CPU milliseconds per search on 1M documents, three runs each, both builds at the same time on a loaded machine:

| Search | Verified for 60 s | Verified by each search |
|---|---|---|
| `term` | 0.85 to 0.99 | 0.77 to 1.12 |
| `match` | 4.3 to 5.5 | 4.5 to 5.2 |
| `range` over a whole column | 3.3 to 4.4 | 3.6 to 4.3 |
| `terms` with `avg` | 19 to 22 | 18 to 23 |

Damage between the verification of a page and its use by the same search is still not detected.
