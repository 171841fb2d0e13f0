# replica-4: A simulated alias move lowered the alias epoch

**Found by** the simulator, in one of 60,000 seeds (928004471). A write through a moved alias was acknowledged.

**Cause.** A fault of the simulator. Its moves were unconditional transactions, so a delayed one set the epoch from 7 back to 6. The catalog's transactions are conditional on its lock entries (controller-1).

**Fix.** A simulated move is conditional on an entry too. The check is unchanged.

**Test.** That seed showed it. `MutationTest` still catches the mutations of the alias fence.
