# The placement solver and its bound

Problem: choose summaries under a memory budget, with a published bound within 5% of the plan. Test problems are generated (`generateProblem`): families in which each demand has its own candidate and about half of the family's shared ones, with log-normal costs.

## What each step gained

| Version | Optimal of 600 small cases | Worst gap to the bound, 5,000 demands, budget 5% / 10% / 20% |
|---|---|---|
| Greedy with drops, bisected byte price; bound from one pass of dual ascent ("Plan which summaries to maintain", df4bf2c) | 502 | 0.61% / 3.25% / 9.02% |
| Plus splitting shared members and forcing large candidates; dual ascent in 11 rising rounds | 576 | 1.28% / 2.95% / 8.27% |
| The same plans; bound by subgradient ascent ("Tighten the planner's bound and calibrate upkeep by metric", 071a708) | 576 | 0.10% / 0.23% / 1.02% |

Wrong guess: I took the 9% for a weakness of greedy, as the literature on view selection suggests, and added two kinds of move. They helped the small cases, but the gap was the bound's. Dual ascent gives all of a shared candidate's slack to the first demands that reach it. Raising payments in rounds did not cure that, and was not committed. Subgradient steps in proportion to each payment did.

The bound takes about 4 s at 50,000 demands, so it is computed for the status API only, outside the planner's mutex.

## Where it is weak

With few, large items the gap is large. In the planner's simulation with 200 KiB per node and summaries of up to 60 KiB, the plan is 16% above the bound; with 400 KiB it is 0.1%, and the test uses that budget. I guessed that packing into nodes lost the difference, and added a second solution without the summaries that fit no node. It changed nothing here: every chosen summary had fitted. I did not find out whether the rest is the relaxation or a local optimum.

## Speed

At 54,000 demands, pricing took longer than solving (5.3 s against 3.4 s in a profile), nearly all in cache misses: a sort of pointers and two map lookups per option. Keeping demands in arrival order, caching each option's offer, flat option arrays and running the independent searches concurrently took a plan from 2.9 s to 1.5 s, at load averages of 128 and 140 on 32 cores. The changes were not timed separately.
