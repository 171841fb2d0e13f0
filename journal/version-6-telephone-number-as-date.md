# version-6: A telephone number was detected as a date

The independent check of the search fixes saw it; 0.2.0 has it too. `"+4912345"` made its field a `date`, so a query on `.keyword` found nothing.

**Cause.** Numeric strings are exempt from date detection, but that rule did not cover a plus sign, after which ISO 8601 allows a year of many digits.

**Fix.** A string that starts with a plus sign is text; the first fix missed `+49123-12`. A field that is already a `date` stays one.

**Test.** `UnusualInputTest.detectsNoDateInATelephoneNumber`.
