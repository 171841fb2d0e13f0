# Two checks of the simulator rejected correct runs

**Found by** seeds 7100558016 and 7100437801 of the [run for 0.4.0](885-simulator-run-of-0-4-0.md). Both seeds take another course on today's code and pass, but the checks had not changed.
So each fix was also applied to the code of 0.4.0, where its seed fails without it and passes with it.

## Admission and promotion in one entry

**Cause.** One log entry admitted a copy and promoted it, just after its disk had been replaced. The promoted incarnation had ended, so it could serve nothing.
`ClusterChecker.requireIntactCandidate` judged the copy by the metadata before the admission, and reported a promotion without a comparison.

**Fix.** The checker records the primaries' requests. It accepts such a promotion only if the previous primary asked to admit that incarnation, and that incarnation no longer runs. The history is still compared with the model.
Excusing every copy that was not in sync would also have excused a controller that invents an admission.

**Test.** `DelayedAdmissionCheckScenarioTest`. Its first case fails without the fix, and its second shows that an admission without a request is still caught.

## A correct 429

**Cause.** The workload schedules requests up to 60 ms ahead. One began after the liveness check had found no pending request, and filled a queue of 100 bytes before the check's own write.

**Fix.** A request counts as pending from when it is scheduled. The check now also requires an answer to that request.
