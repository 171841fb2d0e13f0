# version-3: Under a template with the latest mapping, a migrated copy omitted variants

Found by the independent test of the fix of field-7. The script exited 0.

**Cause.** The template made the field explicit at once, which no mapping update undoes.

**Fix.** The script exits 1 before it writes documents that need such a field to be dynamic. The index is copied before the template is installed, or under another name.
A template that maps a field which the source never mapped is taken as intended.

**Test.** `ExternalClientsIT.documentedMigrationRefusesATemplateThatWouldDropVariants`.
