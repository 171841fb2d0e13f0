# replication-13: A query for the empty id got 500

The independent test of replication found it. A flushed id run read the first byte of every key to recognize request ids. The read now checks the length. `IdKeyTest` shows it.
