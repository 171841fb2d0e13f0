# runtime-5: A brief shortage of threads or descriptors disabled part of a node

Found by the independent test of the runtime.

**Cause.** Event loops and futures swallowed the resulting `Error`. A connection whose thread did not start stayed registered, and the JDK's time zones, whose one initialization had failed, left an indexing task unfinished.

**Fix.** Such a connection closes and is opened again. The time zones are loaded at startup. Any other `LinkageError` or failed thread start ends the process with status 3, through `FatalErrors`.

**Rejected.** Exiting on every `Error`: a stack overflow, a failed mapped read or exhausted direct memory fails only its own request or copy.

**Test.** `SelfRecoveryIT.exitsAfterAClassFailedToInitialize`. The failed connection thread needs a preloaded library, and was checked only with the finder's script.
