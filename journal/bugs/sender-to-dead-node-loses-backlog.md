# A sender whose only URL was a dead node lost its backlog

- **Found by:** a developer's reading, KB14.
- **Showed as:** In a simulation, `sample-too-late` after the node had been down for 12 minutes.
- **Cause:** A lost node was one fault of 100 s. Its senders look like hosts that died with it, for which the watermark must not stop.
- **Fix:** The coordinator commits when nodes were lost. Producers that stopped then keep an [extension](minority-holds-watermark.md) until 100 s after the last node is back, for up to 3 hours.
  - Failed: ending a returned producer's gap once its scrapes were contiguous. Their size is not kept, so partial scrapes counted as whole.
  - Failed: waiting for their holds while the whole fleet is behind. They never move, so the watermark stood for the whole catch-up.
  - Failed: protecting only a stopped producer's newest sample. A backlog that the node's death had interrupted timed out.
- **Test:** `TestNoMinorityLosesSamplesOrHoldsTheWatermark`, `TestBacklogOfASenderToADeadNodeIsAccepted` and `TestDeadNodeExtendsTheWindowOnlyForStoppedProducersAndForALimitedTime`.
- **Cost:** A host that dies with a node causes the extension too.
