# open-42: Date math that 0.2.0 stored rolled over into another tenant's names

Left by the fix of security-1. A policy turned `<t{now{S}}-rolled-000001>` into indices of four tenants.

**Cause.** The creator's role is checked when date math or a rollover alias is stored, but 0.2.0 did not do that, and recorded no creator.

| Option | Outcome |
|---|---|
| Ignore date math without a mark of that check | Rejected: all existing indices lack it, and their names would keep an old date. |
| Require every role that manages the old index to cover the new one | Rejected: a role for one index would stop its rollover. |
| Refuse only a name that also belongs to another role, which does not cover the old index | Chosen (`TenantBoundaries`) |

**Fix.** The rollover then increments the number of the current name. If that crosses too, it fails and is logged, until an operator rolls over to a chosen name. The roles and the keys that administrators issued
count. Those of tenants' own keys do not, or a tenant could stop the rollovers of others.

**Cost.** Up to six passes over the roles and keys for each rollover of an alias by a policy. Data streams need none.

**Remains.** A name that no role covers yet can be taken before its tenant exists.

**Test.** `TenantIndicesIT.rollsOverToNoNameOfAnotherTenant`.
