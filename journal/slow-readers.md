# Slow readers got the requests of other clients refused

A few clients that slowly read very large bulk responses got up to 97% of other clients' writes refused.

**Cause.** A request kept its whole reservation, with its body and 400 bytes per item, until the last byte of the response was sent. Gets and searches did the same in their budgets.

**Fix.** A response that the socket does not take at once moves to `UnsentResponses`, which is charged only for its bytes, and releases the rest. One that does not fit moves after 2 s,
and the connections of the largest slow responses are closed until the others fit. A single slow response of any size stays.

**Rejected.** A share per client: all clients behind a load balancer have one address, and without security they have no credential. Only shrinking the reservation: enough readers still fill the budget.
A shorter `http.transfer_timeout` fails honest clients on slow links when no memory is scarce.

**Cost.** Up to a tenth of the heap more, plus one oversized response for writes and one for reads. A client whose connection is closed does not learn the outcome of its bulk.

**Tests.** `SlowReaderIT`, `UnsentResponsesTest`.
