# One refused request blocked all notifications

- **Found by:** a model's independent test, known-rules/06.
- **How it showed:** Behind a proxy with a body limit of 1 MiB, a burst of alerts got 413, and no alert of any rule arrived for an hour.
- **Cause:** A request could exceed its own limit by one alert, and a lane retried a failed request unchanged.
- **Fix:** The limit is exact. Each attempt is built anew, with half the alerts after a failure and twice after a success, and rules take turns. A single alert that gets 413 or 422 is sent with short annotations, and then counted as refused.
- **Test:** `TestBodyLimitOfAProxyBlocksNoAlert`, `TestRefusedRuleBlocksNoOther`.
- **Cost:** Under a smaller body limit, up to every second request of a burst is refused and split.
