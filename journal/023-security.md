# Security: the JDK's TLS and one directory per node

TLS and authentication add about 1 µs of CPU per document, which is within the noise of the measurement, and 1 to 3 ms to the median bulk.

Two 3-node clusters, one with `security.directory`, took turns on the same cores under
`seqstore bench --rate 150000 --mapping disabled --searches-per-second 0 --duration 8`, after one warm-up of 18 s. The
machine was busy and the build early, so only the difference is meaningful.

| Pair | CPU µs per document, plain; TLS | Bulk p50 ms, plain; TLS | Bulk p99 ms, plain; TLS |
|---|---|---|---|
| 1 | 23.6; 22.0 | 9.4; 10.4 | 23; 27 |
| 2 | 21.8; 25.2 | 9.9; 12.9 | 30; 40 |
| 3 | 20.3; 21.0 | 10.2; 12.6 | 41; 32 |

That did not justify a native TLS library, which was not tried.

- The `admin` password is generated, so a fast hash suffices, and a flood of wrong passwords for other users cannot
  lock the administrator out. Its hash is a file, so it works without a controller quorum.
- A node without metadata answers other credentials with 503, because shippers retry that, but not a 401.
- An API key must state its roles. In Elasticsearch a key without them inherits its creator's, who here is always an administrator.
- Requiring a JSON content type would stop cross-site forms, but neither DNS rebinding nor requests without a body. The
  node checks `Origin`, `Sec-Fetch-Site` and `Host` instead.
