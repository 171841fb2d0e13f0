# Timestamps of logging libraries

`"@timestamp": "2027-01-05 10:00:00"` got 201, and no time range matched it. A data stream put it in `_ignored`, and read epoch seconds as January 1970. A plain index made the field a text or a number.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where do the spellings go? | Into the `format` of new mappings: existing indices and users' templates would lack them, and a coordinator of 0.3.0 could not parse a new format name. | A fallback of `DateFormat`, after the mapping's own alternatives. No mapping or message changes. |
| Which fields? | Date detection for every path: `_mapping` would differ from Elasticsearch, and `time.keyword` would vanish. Every dynamic date was tried, and `MixedTypePropertyTest` showed that a path then matched differently past the field limit. | `@timestamp`, and explicit dates with the default format. |
| The unit of a number | Any magnitude: tests and simulations write small numbers as milliseconds. | Only the lengths that are the years 2001 to 2286 in one unit, and only for `@timestamp`. Queries use the same rule, because a plain index used to compare epoch seconds as numbers. |
| An unreadable value | Refusal: a write is acknowledged before it is parsed, and shippers drop a line that gets 400. The time of the write: it would be a guess that looks real. | `_ignored`, and a warning in each search that reads the field, for as long as such a document is live. |
| An existing index whose `@timestamp` is a text | A date variant: sorts and histograms read only the type. | It is indexed as a date and keeps its multi-fields. `_field_caps` says `date`; `_mapping` keeps the recorded type, so that sending it back changes nothing. |

The warning travels as a name in `FieldTypes`, which a coordinator of 0.3.0 ignores. Zone names come from a short table, because java.time resolves `CST` and `IST` to one of several zones without saying so.

## Aggregations

An independent test found that `date_range` counted 0 for epoch seconds that a `range` query matched, and refused the texts. The coordinator has no mapping, so both sides derive the leniency from the field's name and format.
Keys keep their unit: `after`, `include`, `exclude` and the numeric bounds of a histogram. Clients copy them from responses, and a device without a clock writes January 1970, whose milliseconds have 10 digits.

## Tests

`LogTimestampsTest` has the spellings. `TimestampFieldTest` failed in 14 of 15 cases before the change. `SearchUpgradeIT` covers an index of 0.3.0.
