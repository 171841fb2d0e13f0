# request-5: A field alias to a dynamic field was refused

The independent test of requests found it. The update was validated against the explicit fields alone. It now makes the target explicit.
Cost: later values that do not fit the target go to `_ignored`. Leaving it dynamic was rejected, because 0.2.0 cannot parse such a mapping.
`MappingUpdatesTest.acceptsAnAliasOfADynamicField` shows it.
