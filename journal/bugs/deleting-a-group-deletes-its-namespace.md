# Deleting the group `.` deleted its namespace

- **Found by:** a model's independent test.
- **How it showed:** The ruler API accepted groups named `.`, `..` and `/`. The DELETE of the first was redirected to its namespace, so a client that follows redirects deleted all groups there. The others could not be deleted alone.
- **Cause:** The router cleans a path before it matches it.
- **Fix:** Those three names are refused.
- **Not changed:** A stored group with such a name still runs, and goes only with its namespace.
- **Test:** `TestParseGroupNamesTheCause`.
