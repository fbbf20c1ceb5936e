# A rule that returned to a node restarted its timeouts

- **Found by:** a model's independent test.
- **How it showed:** A rule moved away from a node and back within 10 minutes, 80 s after a host had died. Its `absent()` paged over a minute late.
- **Cause:** The node's tracker still had the rule's inputs from before, and used the saved timeouts only for inputs that it had never seen.
- **Fix:** What the tracker has from before the rule's saved state counts as unseen.
- **Test:** `TestRuleThatReturnsToANodeKeepsItsSavedTimeouts`.
