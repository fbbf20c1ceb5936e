# One canary doubles the OTLP series of its job

**Found by** a model's independent tests, senders/02 and scopes/03.

**Symptom.** After the renaming of a scope, one instance exports both scopes, or the new one and a third. The new scope then gets stream labels, so `sum` doubles for 5 minutes, and a resent export is saved twice.

**Cause.** A scope that has continued a series loses it for the whole job once it is concurrent anywhere.

**Failed attempt.** A shared export gave labels only to its own resource, if the scope had first appeared alone. A model's independent tests showed that the entries of 1,400 pods filled the table, which doubled series of other jobs (scopes/02); that two concurrent scopes then shared a series on each new pod (scopes/08); and that a restore lost the decision (scopes/06). It is undone.

**Open.** The scripts senders/02 and scopes/03, and `TestCanaryThatAlternatesScopesDoublesTheSeriesOfItsJob`, are expected failures.
