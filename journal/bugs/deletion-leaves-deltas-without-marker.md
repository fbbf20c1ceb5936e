# A deletion left OTLP deltas without their marker

**Found by** a model's independent tests, shares/04 and shares/05.

**Symptom.** `increase` returned 0 for deltas that total 60, instead of `delta-is-no-counter`: for deltas that another node saved within a minute of their metric's deletion (04), and after a `delete_series` that got 503 (05).

**Cause.** A node caches the markers that it has saved, and learned of a deletion only from a partition in which that had matched a series (04). The markers were deleted before their deltas (05).

**Fix.** The deltas are deleted first, and the markers only once every partition has applied that. A write fence then makes every node purge its cache at its next write. The deltas that arrived in between are deleted last.

**Still open.** If the call fails after its first step, deltas that arrive during it, or in the next minute, can lack a marker until it is repeated (`TestDeltaDuringAnInterruptedDeletionLacksItsMarker` expects that failure). Never deleting markers would close this, but would refuse `rate` for a job that has switched to cumulative values.

**Test.** `TestDeltasAfterADeletionOnAnotherNodeGetMarkers`, `TestRefusedDeletionKeepsDeltaMarkers`, `TestDeltaThatPrecedesTheDeletionOfItsMarkerIsDeleted`.

**Cost.** In a cluster with deltas, a deletion by name or job alone takes four commands per partition instead of two, and can count three times toward the limit of 128: in a model's independent test, erasures/02, about call 50 got 503, against about call 120 before. Other clusters need one.
