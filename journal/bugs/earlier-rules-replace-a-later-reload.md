# Earlier rules replaced those of a later reload

**Found by** a model's independent tests, shares/01 and shares/02.

**Symptom.** After a reload had returned 200, the cluster went back to rules that no file held.

**Cause.** A restarted node published the files that it had read at its start, however long it had waited for the coordinator (shares/01). A reload that changes nothing proposes nothing, so it does not outdate the delayed proposal of a reload that got 503 (shares/02).

**Fix.** A restarted node reads its files again just before it publishes them. If its files differ from those of the reloaded node, its start still counts as the later reload.

A reload that changes nothing now writes an empty fence document, whose version outdates every earlier proposal of the rule set. Like the refusal of other [delayed requests](delayed-metadata-request.md), this needs cluster version 2. Proposing the rule set at every reload was rejected on paper: with a reloader beside each node, every one would send the whole rule set to all nodes.

**Test.** `TestLatePublicationAtStartUndoesNoReloadOfTheSameFiles`, `TestReloadOfUnchangedFilesOverridesADelayedProposal` and `TestReplacementByAnEqualValueOutdatesADelayedProposal`. The script `shares/02` checks it on real processes.

**Cost.** A node parses its rule files twice at its start. A reload that changes nothing commits one small metadata command; not measured.
