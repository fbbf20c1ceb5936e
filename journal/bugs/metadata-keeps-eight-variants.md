# Only 8 descriptions of a metric were kept

**Found by** a model's independent test, clients/18.

**Symptom.** 12 help texts of one name came back as 8.

**Cause.** An undocumented limit for each family bounded a linear search.

**Fix.** From cluster version 2 a new command kind has only the documented limit of 8 MiB. Entries are found in a map.

**Test.** `TestEveryDescriptionOfAMetricIsKept`.

**Cost.** One command kind.
