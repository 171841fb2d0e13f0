# endpoint-1: A migration under a changed template lost variants or copied documents twice

A lead of the independent test of clients, shown by the test below.

**Cause.** A template that mapped a formerly dynamic field, or turned `dynamic` off, made its variants unsearchable, and the script exited 0. The script also
ignored a refused earlier mapping. It copied that version's documents under the template's type, and then advised a second copy under another name.

**Fix.** It compares the latest types before it copies, and checks that each field with variants has stayed dynamic. It ignores a refused mapping only if that version's documents are already there.

**Cost.** A later version that conflicts only in a parameter still leaves a partial copy, which the error message says.

**Test.** `ExternalClientsIT.documentedMigrationCopiesNothingUnderAChangedTemplate`.
