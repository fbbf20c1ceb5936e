# A backup had two values of a recorded point

- **Found by:** a model's independent test, tools/01.
- **Showed:** A restore of a backup from within 15 minutes of a deletion failed with `sample-conflict`, and saved the values without the deleted series.
- **Cause:** The backup computed every step after the boundary, also those that a stored sample hides.
- **Fix:** It omits those, and the [frozen](deletion-removes-recorded-points.md) steps.
- **Test:** `TestUnstoredPointsOmitThoseThatAStoredSampleHides`.
- **Cost:** One more read per recorded name and 15 minutes; not measured.
