# search-8: A date in a second detection format became text

The independent test of search found it. The fallback found the date variant by its kind, and so reused the format that had just failed.
It now adds all detection formats, and widens a template's narrow integer to 64 bits.

`MixedTypePropertyTest.datesMatchInEveryDetectedFormat` shows it.
