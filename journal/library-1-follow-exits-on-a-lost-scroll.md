# library-1: `search --follow` exited after a restart or a deletion, and hung on a paused node

Found by the independent test of clients.

**Cause.** It looked for the error's type in a message that has only the reason, and took the 404 of a deleted index for permanent. A request waited for 10 minutes.

**Fix.** Any 404 of a later scroll page repeats the poll. The requests of a poll time out after 20 s, and 20 s later at each repetition, also in `status --watch` and `drain`.

**Test.** `LostResponseIT.followContinuesAfterAFaultWithinAPoll`.
