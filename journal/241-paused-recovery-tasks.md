# Searches behind a paused recovery task

A search, refresh or flush on a returning copy could wait 20 s for a queued indexing task; any more urgent task now replaces that one.

A copy runs one indexing task at a time, and a task counted as running from its submission. The recovery executor is paused while
the host catches up, so its queued task blocked the copy. Ending the pause at the first search would have started the backlog of
every copy. `CopyTasks` instead marks the task as replaceable until it starts, and `CopyTasksTest` covers the orders of events.
