# backup-16: The upgrade changed dates of release 0.1.0

The independent test of backups found it. Release 0.2.0 followed OpenSearch in rare formats, and rebuilt the search index with those rules.
The prefix `8` of later alternatives, unpadded `iso8601`, outer spaces and `YYYY` work again. Beside an epoch format, only four digits are a bare year. `DateFormatTest.parsesTheInstant` shows it.
