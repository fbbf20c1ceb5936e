# A resumed node computed stored steps again

- **Found by:** a developer's reading, and then a test in one process.
- **Showed:** A node was paused while another stored an `absent` rule, whose input was then deleted. The resumed node added points to the stored steps.
- **Cause:** It had not noticed the loss of the name, and continued from the boundary in its memory.
- **Fix:** It continues from the later of that and the stored boundary.
- **Test:** `TestResumedRecorderDoesNotComputeStoredStepsAgain`.
- **Cost:** None known.
