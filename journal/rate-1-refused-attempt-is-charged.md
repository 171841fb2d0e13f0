# rate-1: a refused attempt used up the rate limit

**Found by** a full run of the tests. `OtlpIT` once got 429 for 60 s on the first export to a new stream.

**Cause.** An attempt was charged on its arrival. If the primary then refused it, as while it starts, its retry waited for that debt. The logs do not show the refusal, so that trigger is inferred.

**Fix.** An attempt without effect is refunded.

**Test.** `WriteLimitIT.rateLimitDoesNotChargeAnAttemptThatThePrimaryRefuses`, which failed before.
