# logview-4: a piped result was cut or narrowed without a note

**Found by** the independent test of the log view in a browser. 6,000 lines showed as 1,000 rows, and the form's range applied silently.

**Cause.** The page ignored the `Warning` header, and did not name its filter.

**Fix.** It shows both.

**Test.** `StatusPageIT.followsAnIndexThatIsCreatedLaterAndQualifiesAPipedResult`.
