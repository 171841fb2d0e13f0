# A deadlock of pinned carrier threads

## Problem

In one run of `RetentionIT` on a loaded machine, a node hung 2.5 s after its restart and did not recover in four minutes. Two gets of
its copies got no answer, and 0.3 s later no HTTP request did. It still acknowledged writes and sent heartbeats, so it stayed live.
Five primaries that were then handed to it never started. It logged nothing, and no thread dump was taken.

The hang did not repeat in about 220 power losses of the same rack under the same workload, half of them with one carrier thread.
**Its cause is therefore inferred, not observed.** Fault scenarios now save thread dumps when their final reads fail.

The first guess was a cycle of class initializers. A scan of the bytecode found none.

The second guess was a deadlock in the JDK. A separate program shows that one exists in 25.0.3. With two processors, 16 virtual and
3 platform threads load the classes of one jar, and the virtual threads also open and close a file. It hung in 3 of 45 runs:

1. A platform thread loads a class, and waits for the monitor of the JDK's `Cleaner`, which jar streams and file channels share.
2. That monitor is free, but its next owner is an unmounted virtual thread.
3. Every carrier is pinned by a virtual thread that waits for the same class.

Any thread that needs another class of that jar then waits too, while code that has run before continues. That matches the
symptoms. A restarted node also has the ingredients: it loads classes while a virtual thread for each copy imports segment files.

## Options

| Option | Result |
|---|---|
| Platform threads for imports | Not built. It removes one of about 50 uses of virtual threads, and needs a thread for each of thousands of copies. |
| Many carriers at all times, or `-XX:-VMContinuations` | Not measured. Either changes the scheduling of every blocking request. |
| Double the parallelism every 2 s while a probe thread cannot start | 11 of 13 deadlocks ended. In the dump of another, the scheduler had stopped at 4 carriers: it adds one only when a task arrives in an empty queue or fills one. |
| **After 5 s, raise the parallelism to 1,024, and start enough empty threads to fill a queue** | All 16 deadlocks in 104 runs ended, within 13 s of the program's start. |

`CarrierWatchdog` does the last. It costs one empty virtual thread every 5 s. It also acts if virtual threads wait 5 s for another
reason, such as overload; the effect of that on throughput is not measured. Remove it once the JDK no longer pins these threads.

Such a node kept sending heartbeats, because only a wait for the disk counted as a stall of its controller-client thread. Now any task of that thread
that runs for 8 s does (`MonitoredLoop`). A probe through the queue was rejected: it would take the backlog after a mass failure for a stall, and each absence adds to that backlog.
