# shippers-9: `UNIX` rejected a double

**Found by** the independent test of shippers and pipelines. A converted timestamp got 400.

**Cause.** Its text has an exponent, which `epoch_second` refuses.

**Fix.** `UNIX` and `UNIX_MS` make it a plain decimal first.

**Test.** `DateParserTest`; `PipelineDifferentialIT`.
