# An import through an upgraded node never ended under an old coordinator

- **Found by:** a model's independent test. Through a node of 7a90b46 the same restore took 5 s.
- **Showed:** In a cluster without senders, `panedb restore` of either release still waited for the watermark after 150 s, and no query showed its samples.
- **Cause:** The node states the watermark's target in a document, which a coordinator of 7a90b46 does not read.
- **Fix:** Before cluster version 3, the node also writes one stale marker at that time, as a sender. A marker leaves no live producer, so the rules still skip a later import.
- **Test:** `TestImportsMoveTheWatermarkOfACoordinatorOfThePreviousRelease`.
