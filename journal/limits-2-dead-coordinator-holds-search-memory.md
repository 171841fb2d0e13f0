# limits-2: After a coordinator's crash, the other nodes refused searches for five minutes

The independent test of limits found it. 100 clients searched through one of three nodes, which was then killed. Each survivor kept 50 contexts and 101 of the 102 MB of `search.memory_limit`.

**Cause.** A context holds its query's heap reservation until the fetch. Only the coordinator's message or `search.max_duration` removed it.
A cancelled request also kept its position in the queue while it waited for a view, for up to 30 s, and then opened that view.

**Fix.** A context records the node that sent it. A data node ends that node's requests when its search connection closes, or when the controllers declare it absent, since a machine without power closes nothing.
Scrolls and points in time keep their views, because they outlast a connection, but release the heap of their current page. A cancellation ends the waits for views at once.

**Cost.** A coordinator that is only cut off from the controllers repeats the requests that were running when it became absent.

**Test.** `InterruptedSearchIT.releasesTheSearchesOfAKilledOrPausedCoordinator`, which replaces an expected failure.
