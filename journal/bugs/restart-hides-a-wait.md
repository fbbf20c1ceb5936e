# A restart hid a rule's wait for 10 s

- **Found by:** `TestPromisesHoldUnderFaults/tiles`, once. All nodes were killed while the watermark had stalled for a minute. Nine seconds later the rules API showed a rule as healthy whose step lacked samples.
- **Cause:** a wait is reported after 10 s, counted from when the node received the step. A node knew that a wait was older than its start only if the watermark had passed the step by over a pane.
  A scenario gives the same symptom in that way. The log of the failed run does not show which step was held.
- **Fix:** a wait is also reported at once if its step is over two panes behind the clock.
- **Test:** "a restart while the watermark is stalled does not hide the wait of the last step" in `waiting.txt`.
