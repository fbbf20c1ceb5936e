# Applying `extra_label` and `extra_filters[]` to reads

**Problem.** Reads ignored both parameters. A proxy that restricts a team with them, as is usual before VictoriaMetrics, showed it all teams. A model's trial as a platform team found it.

**Definition.** A restricted read has the answer of a cluster that holds only the admitted series. The test's oracle is Prometheus's engine over exactly those series.

| Option | Verdict |
|---|---|
| A filter field in `query.Request`, applied by the compiler | Not built. Plans, levels, prefixes, the expansion of recorded names and forwarded queries are all keyed by text. One forgotten key leaks data, and a node of the last release would drop the field from a forwarded query |
| Parse, add matchers, print | Not built. Prometheus's printer changes some expressions, such as `offset +(1m) * 2` |
| Splice the matchers into the text at the parser's positions | Chosen. Nothing below the API changes, and mixed versions are safe. The result is cached by text and filter |

Details that the definition forces:

- `absent(x)` takes labels from equality matchers. Under it, the added ones are written as regular expressions and come first, so they neither add a label nor cancel the user's.
- Several `extra_filters[]` are a union, which one PromQL selector cannot express. Values of one label merge into a regular expression. Otherwise the smallest instant vector that reads the selector is repeated, joined by `or` (`and` for absence). That is impossible for a bare range vector, for `quantile_over_time_by`, for `sum` over `sum_over_time`, and where `or` would confuse two metric names; those [read raw samples](bugs/extra-filters-round-twice.md).
- The filters of the URL and of the body are intersected. Their union would let a client widen the proxy's filter; [VictoriaMetrics had that bug](https://github.com/VictoriaMetrics/VictoriaMetrics/pull/10928).
- Endpoints refuse the parameters unless they are listed as restrictable, so a new endpoint fails closed.

A recorded series is restricted by its own labels, not by those of its inputs. This is a filter and not tenant isolation: limits and caches stay shared.
