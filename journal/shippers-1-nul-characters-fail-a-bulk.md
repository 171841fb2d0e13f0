# shippers-1: One message with NUL characters failed its whole bulk

The independent test of shippers found it. A `json` processor with `ignore_failure` met a message that began with NUL characters. The bulk got 500, and pino stopped logging.

**Cause.** Jackson takes a NUL among the first four bytes for UTF-16 or UTF-32, and reports a wrong guess as a plain `IOException`. A pipeline passed only three types of exception
to its handlers, and any other ended the request. With a right guess, `\0{\0}` even parsed as an object.

**Fix.** Such a text is invalid JSON. Any exception of a processor, including a stack overflow, is now that processor's failure; only a retryable status passes the handlers.
A failure whose reason is too long for the request's memory no longer gives its 413 to the later items. It costs four comparisons per parsed text.

**Test.** `ProcessorsTest.treatsNulCharactersAsInvalidJson` and `passesAnyExceptionOfAProcessorToItsHandler`.
