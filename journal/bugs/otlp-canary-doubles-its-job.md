# One canary doubled the OTLP series of its job

**Found by** a model's independent test, senders/02.

**Symptom.** After the renaming of a scope, one instance exported both scopes. The other instances got stream labels, so `sum` doubled for 5 minutes, and a resent export was saved twice.

**Cause.** A scope that had continued a series lost it for the whole job once it was concurrent anywhere.

**Fix.** The table records whether the job's first request with a later scope shared an export. If so, the scope has labels in the whole job, as before. If not, a shared export gives it labels only in that resource (`otlp/successors.go`). The partition's rules are unchanged.

**Rejected.** Deciding always by resource: in a job with two concurrent scopes, the first point of each new instance could enter the wrong series. Recording each resource that has continued a series would fill the table.

**Still open.** Scopes that alternate in separate requests of one resource decide for the job, for the first of those reasons. `TestCanaryThatAlternatesScopesDoublesTheSeriesOfItsJob` is an expected failure.

**Test.** `TestExportWithBothScopesOfARenamingLabelsOnlyItsResource`, `TestScopeThatAlternatesInOneSourceHasLabelsInItsJob`.

**Cost.** Up to two more entries for each name of a later scope, and one for each resource that shares an export. After such an export, a node waits for one partition every minute for each resource of that job. If two concurrent scopes first appeared apart, each new instance has the later one in the plain series until it exports both. Speed is not measured.
