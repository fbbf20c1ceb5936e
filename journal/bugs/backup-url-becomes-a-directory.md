# A URL became a local directory

- **Found by:** a model's trial of the commands.
- **Showed:** `panedb backup s3://backups/first` printed "Saved", exited with 0, and wrote `./s3:/backups/first`.
- **Cause:** The flag parser makes every path absolute, and a URL is a valid relative path.
- **Fix:** The mapper of all path flags and arguments refuses `SCHEME:/`. A check in the backup command would have left `--data-dir` and `--state-file` with the same bug. A name such as `backup-12:30` stays a path.
- **Test:** `TestURLsAreNotTakenForPaths`.
