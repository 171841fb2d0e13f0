# Work after 0.2.0 that was not released

A columnar store, ingest pipelines, S3 repositories, hedged searches and new flow control were built on 870bb61. CI failed on that
work, and 0.3.0 takes only fixes. Its own commits were lost; commit 3c681986 holds its last files, with journal entries up to 597.

| Its reported result | 0.1.0 | That work |
|---|---|---|
| Disk per document and copy, reference corpus | 222 bytes | 90 bytes |
| Disk, container logs | 298 bytes | 41 bytes |
| CPU per document, steady ingest | 54 µs | 51 µs |
| Healthy copies removed as slow on 400 nodes | 0 | 278 |

Searches, gets and saturated ingest were slower than in 0.1.0.
