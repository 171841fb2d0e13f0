# security-3: Abandoned health waits stall the metadata of a node, or end the node

**Found** by the independent security test. A user without privileges left 200 health waits with 8,000 wildcards each. The node stopped applying metadata,
and so kept accepting the user after its deletion. 6,700 large waits exhausted the heap.

**Cause.** A wait outlived its connection, and its index expression was resolved on the metadata thread for every version.

**Fix.** The metadata thread only reports a newer version, and the request's own thread tests the condition. The wait
[is charged and ends with its connection](stress-10-abandoned-requests.md).

**Cost.** A wait can miss a state that a later version has already replaced.

**Tests.** `RequestMemoryIT.endsTheWaitsOfDisconnectedClients` shows the heap case. No test in the project shows the stall, which depends on CPU time.
