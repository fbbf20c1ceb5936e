# A reader of `ALERTS` that had fallen behind evaluated no further step

- **Found by:** a model's independent test.
- **How it showed:** One host was 75 s late, and the node was paused for 60 s. A reader of `ALERTS` then followed no start, not even of current hosts.
- **Cause:** The lagging host holds the markers of the prerequisite, so the reader must ask that rule which alerts wait. It did so only between batches. But a rule that is 45 s behind runs in the background, and reads its earlier steps again at each pane. With one epoch a pane, it was running whenever it could have asked.
- **Fix:** If a rule of a background group waits for its prerequisites, the node runs the main group, asks those, and only then starts the background groups.
- **Test:** `TestReaderInACatchUpAsksItsPrerequisiteWithOneEpochAPane`. The scenarios could not show it, since they publish epochs until nothing changes.
- **Cost:** In that case, the background groups of a node start after the batch of its main group.
