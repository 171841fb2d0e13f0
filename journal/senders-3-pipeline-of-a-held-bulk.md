# senders-3: A held bulk passed one line per second through its pipeline

**Found by** the independent test of shippers, as a regression against 0.4.0. Thirty seconds after a flood had ended, winston had stored 12,539 of 19,800 lines, at 6 per second.

**Cause.** Pipelines get half of the request's remaining `timeout`. winston sends its flush interval of 2 s there, and the new waits for memory and admission used it up. Each round of the hold
then processed only its first document, and waited 1 s.

**Fix.** A round of a held bulk takes its budget from the remaining hold, between 1 and 30 s. The delay between rounds stays: it is small beside that budget, and resetting it after progress would add resends under overload.

**Test.** `IngestPipelineIT.passesAHeldBulkWithoutRemainingTimeoutThroughItsPipeline`, seen to fail first. The finder's three scripts store all lines within 5 s.
