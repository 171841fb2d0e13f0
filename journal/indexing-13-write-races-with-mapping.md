# indexing-13: A write that raced with a mapping update was unsearchable

The independent test of indexing found it. An operation of the old mapping version was decided after the update, without its checks.
These are the first and the fourth case of [indexing-7](indexing-7-mapping-and-limit-changes.md), with the same fixes. `MappingChangeTest` shows both.
