# known-56: A request to a stopping node can fail (open)

Found by the rolling upgrade test. A pooled connection can race the 2 s drain at SIGTERM.

**Why no fix is possible in the server.** An HTTP/1.1 server can announce a close only in a response. A connection that stays idle must be closed some time, and the client can write at that moment, whatever the delay. A stopped process also accepts no connection. The node already fails its readiness check first, answers with `Connection: close`, and waits 2 s for idle connections. A request on a closed connection is never executed, and the client must resend it to another node.

**Test.** `HttpServerTest.shutdownClosesAnIdleConnection` asserts the stated limit.
