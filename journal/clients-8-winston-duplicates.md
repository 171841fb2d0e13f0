# clients-8: One rejected line made winston store the others hundreds of times

Found by the independent test of clients: 20 lines became 7,620 documents.

**Cause.** winston-elasticsearch 0.19 resends the whole bulk, without ids, if one item fails. No server can tell that from new
lines.

**Fix.** The manual has a configuration whose client assigns ids, and resends only the items that got 429 or a server error. The
default configuration keeps the bug. The first version retried a batch with an unserializable line without end (api-1, found by the
independent check of the fix).

**Rejected.** `retryLimit: -1` alone ends the duplicates, but discards every line of a failed bulk. The configuration sets it only as a second
guard: the replaced request reports no failure, so no test needs the option. The finder's script runs that option alone.

**Wrong guesses.** `retryLimit: 0` does not turn retries off; the library reads it as 400. A failed health or template check at startup does not end the program.

**Tests.** `ExternalClientsIT.documentedWinstonConfigurationStoresTheOtherLinesOnce` and `documentedWinstonConfigurationStartsDuringAnOutage`.

**Not a bug of the server.** `winstonElasticsearchResendsStoredLinesWithAnInvalidOne` asserts the duplicates of the default configuration.
