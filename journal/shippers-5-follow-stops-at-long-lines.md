# shippers-5: `search --follow` stopped at long lines

**Found by** the independent test of shippers. Once 1,000 waiting lines exceeded `search.memory_limit`, each poll got the same 429.

**Cause.** The command always asked for 1,000 hits, and so did the log page.

**Fix.** A refusal divides the size by four, and a success doubles it. Shorter pages from the server were rejected: `has_more` promises a full page, and this also works with nodes of 0.4.0.

**Cost.** Under overload the command sends up to five more requests before it waits. It still waits at a single line that exceeds the limit, which no search can return.

**Test.** `LargeInputIT.followsLinesThatExceedTheSearchMemory`. No test covers the log page's size.
