# piped-2: Short queries ignored the time limit

**Found by** the independent test of ES|QL. Neither 25 nested `EVAL a = a AND a AND a AND a` nor `TO_LOWER` of a million `Σ` ended at a timeout or a cancellation. The known issues had a third case, a pattern that starts with a lookahead.

| Cause | Fix |
|---|---|
| `IndexFilter` followed 4^21 paths through shared variables, none of which reached a leaf and so its limit | It remembers the visits without a leaf. Counting them as leaves was rejected: nodes of 0.4.0 must derive the same plan. |
| `String.toLowerCase` scans the word for each `Σ`, and both conversions copy their result for each letter that expands | `LetterCase` converts chunks of 256 characters, for ES\|QL, processors and scripts. ES\|QL checks its task at each chunk with a `Σ`. |
| Joni counts instructions until its next look at the clock, and starts again at each position. `(?=.*)` reads the rest of the text in one instruction. | `MatchWatchdog` interrupts a search after its deadline, so the limit of 1 s holds. |

**Failed attempt.** Chunks that report only to `Cancellation` still took over 6 s, because `ROW` is evaluated outside the scope of its task.

**Cost.** The form of a `Σ` at the edge of a chunk ignores letters beyond 32 characters. A thread wakes ten times a second once a pattern has run.
A match of five groups took 1.8, 1.9 and 2.7 µs before, and 1.7, 1.8 and 2.2 µs after, on a busy machine.

**Tests.** `SlowValueIT.endsAnEsqlQueryAtItsTimeLimit`, `LetterCaseTest`, `BoundedRegexTest`.
