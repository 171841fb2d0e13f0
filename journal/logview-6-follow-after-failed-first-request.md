# logview-6: Follow never started after a failed first request

**Found by** the independent test of the log view in a browser. Following an index before its creation kept the error.

**Cause.** The first request was outside the loop that retries, and nothing listened to the checkbox.

**Fix.** It is inside the loop, and a change of the checkbox submits the form.

**Test.** `StatusPageIT.followsAnIndexThatIsCreatedLaterAndQualifiesAPipedResult`.
