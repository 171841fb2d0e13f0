# connectors-5: The Java client resent a corrupted bulk

Found by the independent test of clients. After a node failure, a healthy node answered 400, and the bulk ingester dropped 200
lines.

**Cause.** In the client 8.19, all attempts share the iterator of `MultiBufferEntity`, and closing the failed attempt resets it
under the retry.

**Fix.** The manual enables compression. That path serializes the body again for each attempt, with an iterator of its own (read
in the bytecode).

**Test.** `JavaClientRetryIT` orders the library's threads as in the race. It asserts an intact body with compression, and a corrupt one without, which no server can repair.
The finder saw one corrupted bulk in 6 to 12 kills without
compression, and none in 18 with it.
