# A reload through a fast clock stored a load time in the future

- **Found by:** a developer's reading.
- **Showed:** By reading, the new rules would treat current steps as a history load, and skip some.
- **Cause:** `LoadedAt`, and the start of the rules after an import, came from the node's own clock.
- **Fix:** They come from the cluster's.
- **Test:** `TestLoadTimeIgnoresTheClockOfTheNode`.
- **Cost:** None.
