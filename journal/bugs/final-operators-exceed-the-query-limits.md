# Four final operators ran outside the limits of a query

- **Found by:** a model's independent test.
- **Showed as:** on a node of 512 MiB, `histogram_quantiles` with a label name of 900 KB, or with a quantile that differs at each step, took over 1,100 MiB. So did `limitk by (pod) (5000, x)` over 10,000 pods. `count_values` with such a name took 537 MiB. `sort_by_label` with 20,000 names ignored its timeout.
- **Cause:** the experimental functions run on Prometheus's engine, which counts only points, and checks its context only between steps. It allocates k rows for each group of `limitk`. `count_values` counted its cells, but not its labels.
- **Fix:** `histogram_quantiles` reserves a row for each histogram and distinct quantile first. `limitk` is computed without that engine, unless k is invalid, so that its errors stay. `count_values` counts its labels. An experimental function has at most 64 arguments.
- **Rejected:** lowering k to the size of the largest group. One large group beside many small ones takes as much as before.
- **Test:** `TestFinalOperatorsStayWithinTheQueryLimits`, and `TestExperimentalFunctionsAgreeWithPrometheus` for the results.
- **Remains:** a sort of very many series still cannot be interrupted.
