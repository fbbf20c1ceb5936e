# An import during a restore dropped the recorded points of the backup

- **Found by:** a model's independent test. Release 518354f has it.
- **How it showed:** An import ended while a restore into an empty cluster was downloading. Both exited with 0, and the 60 unstored points of the backup were gone, by files and by samples.
- **Cause:** The import moved the start of the rules past its samples, which ends the adoption of the backup's rules. After a restore it first stores their points; here their inputs were still missing. The restore omitted those points, since the cluster had promised to compute them.
- **Fix:** While a restore runs and the start has its recorded names, a write or the end of an import that would move the start gets `import-premature`. An import beside senders moves no start, and is not refused. After a silent restore has lost its lease, its next run sends the points itself.
- **Rejected:** Deferring the move to the end of the restore. That is a new mechanism for recorded points, and the order of two commands avoids it.
- **Test:** `TestImportDuringARestoreDropsNoRecordedPoint`.
- **Cost:** Such an import must be run again, after the restore or 10 minutes after its kill.
- **Not covered, from reading only:** A restore that is paused for over 10 minutes, meets the import then, and continues.
