# pause-1: A node's own pause counted against clients that read a large response

**Found by** reading the code, as a [lead](952-checks-of-the-remaining-fixes.md#leads). It was not reproduced on processes.

**Cause.** One timer marked a response as [slow](slow-readers.md) after 2 s. After a pause of the process or its event loop, it fired although nothing could have been sent. If such responses exceeded their memory, their connections were closed.

**Fix.** The period is eight steps of 250 ms, each scheduled when the previous one has run. A pause takes one step.

**Cost.** On a busy event loop, a response that does not fit stays charged to its request for longer.

**Test.** `UnsentResponsesTest.countsAPauseAsOneStepOfTheGracePeriod`.
