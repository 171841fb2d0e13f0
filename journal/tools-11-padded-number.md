# tools-11: `match` missed a padded number in a text variant

The independent test of the operator's tools found it, as a regression from the fix of search-4. An operand that fits a numeric variant is one whole term of the text variant, so that its sign counts,
but the term kept its padding. The comparison of numeric strings also skipped those that start with a space. Both now ignore padding.
`UnusualInputTest.matchesAPaddedNumberInATextVariant` shows it.
