# durability-1: An empty query string matched and deleted documents with a false boolean

The independent test of durability found it, with `_delete_by_query?q=""`; 0.2.0 has it too. Queries and the `fields` of a hit shared one parser, which read `""` as false.
That holds only in a document. In a request it is now an error, and matches nothing in a lenient query. `KeyedFieldsTest.emptyOperandMatchesNoValueOfAnotherType` shows it.
