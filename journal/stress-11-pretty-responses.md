# stress-11: Unread `pretty` responses hung the node

Found by the independent stress test. 400 unread responses exhausted direct memory.

**Cause.** Formatting was charged by the size of its input, but indentation multiplies the size by the depth of the JSON.

**Fix.** The formatter streams, measures its output first, and reserves that. If the indentation does not fit, the response has none.

**Test.** `RequestMemoryIT.omitsIndentationThatExceedsTheBudget`.
