# Telling a slow disk from load

A lagging copy is removed after 1 s of slow fsyncs that its primary did not have, and lag alone must reach 1 s, so that queueing under load no longer counts as slowness.
