# `panedb status` exited with 0 right after a node had died

- **Found by:** a model's independent review of the documented limits, on three real nodes.
- **Showed as:** exit status 0 when the command began 0.9 s after SIGKILL, or 1.45 s after SIGSTOP.
- **Cause:** the coordinator counted each node whose last report was at most 3 s old.
- **Fix:** the command passes `confirm=true`. The coordinator then answers once every node has reported since the call, or has no recent report any more. A command that began 6 ms after either signal exited with 1.
- **Rejected:** a call to each node. Its timeout would be a second definition of a live node, and could fail a cluster that is only busy.
- **Test:** `TestConfirmedStatusIsNotHealthyRightAfterACrash`.
- **Cost:** the command waits for the next round, which comes every 0.5 s, and up to 3 s after a failure. It gives a silent coordinator 5 s instead of 2. A node or coordinator of an earlier release answers as before, and so does the UI.
