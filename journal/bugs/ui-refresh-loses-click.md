# A refresh of the UI lost a click

- **Found by:** a model's independent test, consumers.
- **Showed as:** A button did nothing if the page refreshed between the press and the release.
- **Cause:** A refresh replaces all elements, and the browser then sends no click.
- **Fix:** A refresh is skipped while an element is pressed.
- **Test:** `TestRefreshBetweenPressAndReleaseKeepsTheClick`.
- **Cost:** The page is then one refresh older.
