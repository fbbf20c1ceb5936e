# A group that is renamed through the ruler API leaves a gap in `ALERTS`

Open.

- **Found by:** a model's independent test.
- **How it shows:** A group with `interval: 1m` is posted under a new name, runs one step, and the original is deleted. The alert fires throughout and is not resolved, but `ALERTS` lacks it until the next step, and a rule with `unless ALERTS` pages.
- **Likely cause:** The final step of the removed rule writes a stale marker between two steps of its equal rule. `markHiddenSteps` does not see it, since the continuing rule has no point there. No fix was tried. On three nodes, 3 of 36 such moves also sent an end, and the start again within 34 ms.
