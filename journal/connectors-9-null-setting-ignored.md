# connectors-9: A null setting did not override a template, whose policy then deleted the index

Found by the independent test of the clients and connectors. `"index.lifecycle.name": null` in an index creation, a rollover or a
template of higher precedence got 200, and the index kept the policy of the template below.

**Cause.** `IndexDefinition` dropped nulls when it parsed settings.

**Fix.** It keeps them as resets, which the merge applies. An unknown key with null gets 400, and a template is listed with its
nulls, so that it can be stored again. Nulls in templates that an earlier release stored now take effect. The other two cases of
the find are controller-17.

**Test.** `LifecycleApiIT.appliesNullSettingsOverTemplates`.
