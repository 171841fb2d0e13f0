# A node that answered no HTTP request stayed live and ready

Seen once in a test of retention; [790](790-pinned-carrier-threads.md) has the probable cause, which is still unconfirmed.

## Cause

The probes run on the event loop of their own connection. They answered 200 while another event loop was blocked, or no virtual thread could start.

## Fix

Each probe submits an empty task to every HTTP event loop and to the virtual threads, at most once a second. Both probes get 503 once three tasks are pending on one of them, and none has run for 30 s.
The age of the oldest task was rejected as the measure: it grows under overload, and a failed liveness probe restarts the process.

The node keeps sending heartbeats, since its copies serve other nodes. It already withholds them if its metadata thread stalls (open-25, `MonitoredLoop`), and `CarrierWatchdog` no longer
acts under overload (open-65, [920](920-breaking-the-feedback.md)).

## Cost

None without probes.

## Test

`StallDetectorTest` and `MonitoredLoopTest`. No test blocks a thread of a real process.
