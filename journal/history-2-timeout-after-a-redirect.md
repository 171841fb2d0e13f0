# history-2: a write that followed a rollover got its timeout again

**Found by** the independent test of the core, in a recorded history under delays. With `timeout=15s`, a write got 503 after 26 s.

**Cause.** A write that a moved alias or a rollover redirects was resolved and sent with the whole timeout.

**Fix.** It gets what the first attempt has left. A held bulk keeps the deadline of its hold.

**Test.** `RedirectTimeoutIT`, which took 77 s before, with a timeout of 45 s.
