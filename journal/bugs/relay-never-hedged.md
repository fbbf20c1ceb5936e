# A relay that answered only probes held every large read

- **Found by:** a review of the code (KB4), then a model's independent test, known-core/08.
- **Showed as:** With 44 nodes and one slow relay, every fleet-wide query timed out.
- **Cause:** Calls to relays were excluded from hedging, and a caller always chooses the same relay.
- **Fix:** They are hedged like other calls. The hedge leaves out the slow node, so it has another relay.
- **Test:** `TestFanOutHedgesAroundRelayThatAnswersOnlyProbes` in internal/fanout.
- **Cost:** A slow child can be hedged by both its relay and the root; not measured.
