# logview-3: a piped query in lowercase showed no lines

**Found by** the independent test of the log view in a browser. `from logs | stats count(*)` was searched as words.

**Cause.** Only uppercase commands were recognized.

**Fix.** `from` with a later pipe, and `row` with an assignment, are recognized in any case. Ignoring the case everywhere would take the search `from host` for a query.

**Test.** `StatusPageIT.followsAnIndexThatIsCreatedLaterAndQualifiesAPipedResult`.
