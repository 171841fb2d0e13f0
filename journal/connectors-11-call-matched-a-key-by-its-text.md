# connectors-11: `STATS f(?) BY f(?)` used the key's parameter twice

**Found by** the independent test of connectors, as a lead. `STATS a = ROUND(n, ?) BY b = ROUND(n, ?), n` with 1 and 3 rounded both columns to three digits.

**Cause.** A call outside the aggregates stands for a key with the same text. That text had `?` for every parameter, and no spaces, so `NOT a` also equaled `NOTa`.

**Fix.** Calls are compared by their tokens, with the values of their parameters. Only the coordinator evaluates these expressions, so a mixed cluster needs no care.

**Test.** `EsqlApiIT.matchesACallWithAKeyByItsTokensAndParameterValues`.
