# An export with times in milliseconds was empty

- **Found by:** three independent tests by models.
- **Showed as:** `/api/v1/export?start=1799548410000` gave an empty 200, so a script that was written for VictoriaMetrics exported nothing.
- **Cause:** The number was read as seconds, in the year 58,995.
- **Rejected:** Taking a large number for milliseconds. `end=9999999999`, a common way to write "no end", would then be in 1970.
- **Fix:** A `start` after the year 9999 gets 400, which names the unit. A large `end` alone is still accepted, and restricts nothing.
- **Test:** `TestExportRefusesAStartInMilliseconds`.
