# connectors-1: a script that set a version had no effect

**Found by** the independent test of the clients and connectors. With `ctx._version = ctx.revision`, revision 3 overwrote revision 7. Release 0.4.0 does the same.

**Cause.** `set` refuses the metadata that pipelines do not support, but a script took those names for fields of the source.

**Fix.** A script that assigns or puts such a key of `ctx` by a literal name gets 400 when it is stored. One that is already stored runs as before, since a failure would make shippers discard its lines. A computed key stays a field, as it does for `_id`.

**Test.** Two rows of `IngestPipelineIT.namesWhatItRefuses`, which failed before.
