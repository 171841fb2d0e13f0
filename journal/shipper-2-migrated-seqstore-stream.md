# shipper-2: The migration script refused a data stream of seqstore

Found by the independent test of clients.

**Cause.** It recognized a stream by `data_stream` in `GET /NAME`, which seqstore does not return.

**Fix.** It asks `GET /_data_stream/NAME`.

**Test.** `ExternalClientsIT.documentedMigrationKeepsTheFractionsOfADataStream`.
