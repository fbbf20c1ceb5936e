package checker

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
)

const testEnd = 1_800_000_000_000

func newTestFleet(t testing.TB, hosts, seriesPerHost int) *fleet.Fleet {
	f, err := fleet.New(fleet.Config{Seed: 3, Hosts: hosts, SeriesPerHost: seriesPerHost, ExporterSeries: 500, Interval: 20_000})
	require.NoError(t, err)
	return f
}

func newTestMix(f *fleet.Fleet) *querymix.Mix {
	return querymix.New(f, querymix.Config{Seed: 1, Panels: 100, Alerts: 110, HasRealClients: true, Time: time.UnixMilli(testEnd - 60_000)})
}

func newTestChecker(t *testing.T, f *fleet.Fleet, maxSeries int) *Checker {
	c := New(f, maxSeries, 0)
	if f.IsKubernetes {
		require.NoError(t, c.AddRecordingRules(newTestMix(f).RecordingRules))
	}
	return c
}

func includeAll(*fleet.Target, int64) Visibility { return Included }

// computeAnswer evaluates text over the whole fleet at 5 steps, with its topk if it has one.
func computeAnswer(t *testing.T, f *fleet.Fleet, text string, getVisibility func(*fleet.Target, int64) Visibility) Answer {
	c := newTestChecker(t, f, 1_000_000)
	p, err := c.planQuery(text)
	require.NoError(t, err)
	if p.limit > 0 {
		whole, err := c.planQuery("(" + text[strings.Index(text, ",")+1:])
		require.NoError(t, err)
		p = whole
	}
	k := &check{plan: p, answer: Answer{Text: text, Start: testEnd - 60_000, End: testEnd, Step: 15_000, RecordedFrom: 1, GetVisibility: getVisibility}}
	k.start, k.end, k.groups = k.answer.Start, k.answer.End, map[string]*group{}
	for _, g := range c.listGroups(p) {
		k.groups[g.key] = g
	}
	c.loadScrapes(k)
	k.answer.Rows, err = c.evaluate(t.Context(), k)
	require.NoError(t, err)
	return k.answer
}

func checkAnswer(t *testing.T, f *fleet.Fleet, answer Answer) Result {
	result, err := newTestChecker(t, f, 1_000_000).Check(t.Context(), answer)
	require.NoError(t, err)
	return result
}

func TestDefectsAreMismatches(t *testing.T) {
	f := newTestFleet(t, 20, 60)
	const text = `sum by (service) (rate(http_requests_total[80s]))`
	require.Equal(t, Result{StrictPoints: 15}, checkAnswer(t, f, computeAnswer(t, f, text, includeAll)))
	for name, corrupt := range map[string]func(*Answer){
		"value":         func(a *Answer) { a.Rows[1].Floats[2].F *= 1 + 1e-8 },
		"NaN":           func(a *Answer) { a.Rows[1].Floats[2].F = math.NaN() },
		"missing point": func(a *Answer) { a.Rows[0].Floats = a.Rows[0].Floats[:4] },
		"missing row":   func(a *Answer) { a.Rows = a.Rows[1:] },
		"scalar":        func(a *Answer) { a.IsScalar = true },
		"row with no point": func(a *Answer) {
			a.Rows = append(a.Rows, promql.Series{Metric: labels.FromStrings("service", "other")})
		},
		"no rows":       func(a *Answer) { a.Rows = nil },
		"duplicate row": func(a *Answer) { a.Rows = append(a.Rows, a.Rows[0]) },
		"unknown group": func(a *Answer) {
			a.Rows = append(a.Rows, promql.Series{Metric: labels.FromStrings("service", "other"), Floats: a.Rows[0].Floats})
		},
		"point off the steps":      func(a *Answer) { a.Rows[0].Floats[1].T++ },
		"point past the watermark": func(a *Answer) { a.End -= a.Step },
	} {
		answer := computeAnswer(t, f, text, includeAll)
		corrupt(&answer)
		require.NotEmpty(t, checkAnswer(t, f, answer).Mismatch, name)
	}
}

func TestUncertainScrapeExemptsOnlyItsGroupAndWindow(t *testing.T) {
	f := newTestFleet(t, 20, 60)
	_, last := f.ScrapeRange(&f.Targets[0], 0, testEnd-15_000)
	withLast := func(visibility Visibility) func(*fleet.Target, int64) Visibility {
		return func(target *fleet.Target, number int64) Visibility {
			if target.Index == 0 && number == last {
				return visibility
			}
			return Included
		}
	}
	answer := computeAnswer(t, f, `sum by (service) (count_over_time(up[1m]))`, withLast(Excluded))
	affected := (testEnd-f.GetScrape(&f.Targets[0], last).Timestamp)/15_000 + 1
	answer.GetVisibility = withLast(ProbablyIncluded)
	require.Equal(t, Result{StrictPoints: 15 - affected, RecentUndecided: affected}, checkAnswer(t, f, answer))
	answer.GetVisibility = withLast(ProbablyExcluded)
	require.Equal(t, Result{StrictPoints: 15 - affected, RecentMatched: affected}, checkAnswer(t, f, answer))
	answer.GetVisibility = includeAll
	require.NotEmpty(t, checkAnswer(t, f, answer).Mismatch)
}

func TestUncertainPointsThatAreFarOffAreCounted(t *testing.T) {
	f := newTestFleet(t, 20, 60)
	answer := computeAnswer(t, f, `sum(node_load1)`, func(*fleet.Target, int64) Visibility { return ProbablyIncluded })
	answer.Rows[0].Floats = answer.Rows[0].Floats[:4]
	answer.Rows[0].Floats[0].F *= 1.01
	answer.Rows[0].Floats[1].F *= 2
	require.Equal(t, Result{RecentMatched: 2, RecentUndecided: 3, RecentFarOff: 2}, checkAnswer(t, f, answer))
}

func TestTopKAllowsTiesOnly(t *testing.T) {
	f := newTestFleet(t, 20, 60)
	tied := computeAnswer(t, f, `topk(3, up)`, includeAll)
	tied.Rows = tied.Rows[7:10]
	require.Empty(t, checkAnswer(t, f, tied).Mismatch)

	answer := computeAnswer(t, f, `topk(3, go_goroutines)`, includeAll)
	answer.End = answer.Start
	for i := range answer.Rows {
		answer.Rows[i].Floats = answer.Rows[i].Floats[:1]
	}
	slices.SortFunc(answer.Rows, func(a, b promql.Series) int { return int(b.Floats[0].F - a.Floats[0].F) })
	sorted := answer.Rows
	for _, c := range []struct {
		first, end int
		right      bool
	}{{0, 3, true}, {1, 4, false}, {0, 2, false}, {0, 4, false}} {
		answer.Rows = sorted[c.first:c.end]
		require.Equal(t, c.right, checkAnswer(t, f, answer).Mismatch == "", c)
	}
}

func TestPooledQuantileIsCheckedWithinOnePercent(t *testing.T) {
	f := newTestFleet(t, 20, 60)
	answer := computeAnswer(t, f, `quantile_over_time_by(1, rpc_latency_seconds[5m], "service", "upstream")`, includeAll)
	maxima := computeAnswer(t, f, `max by (service, upstream) (max_over_time(rpc_latency_seconds[5m]))`, includeAll)
	answer.Rows = maxima.Rows
	answer.Rows[0].Floats[0].F *= 1.009
	require.Equal(t, Result{StrictPoints: 15}, checkAnswer(t, f, answer))
	answer.Rows[0].Floats[0].F *= 1.002
	require.NotEmpty(t, checkAnswer(t, f, answer).Mismatch)
}

func TestSplitLabel(t *testing.T) {
	c := New(newTestFleet(t, 20, 60), 1000, 0)
	for text, expected := range map[string]string{
		`rate(http_requests_total[1m]) > 2`:                  "instance service cluster zone region",
		`sum without (instance, pod) (up)`:                   "service cluster zone region",
		`topk(3, sum by (zone) (up) / count by (zone) (up))`: "zone",
		`up / on (cluster) group_left sum by (cluster) (up)`: "cluster",
		`up / scalar(sum by (instance) (up))`:                "",
		`absent(up)`:                                         "",
		`sum(up)`:                                            "",
	} {
		p, err := c.planQuery(text)
		require.NoError(t, err)
		require.Equal(t, expected, strings.Join(p.splitLabels, " "), text)
	}
	for _, text := range []string{`up @ 5`, `up offset -1m`, `ALERTS`, `{job="moraine"}`, `sum(topk(1, up))`, `time()`, `up[1m]`, `up{`} {
		_, err := c.planQuery(text)
		require.ErrorIs(t, err, ErrUnsupported, text)
	}
}

func TestBudgetSelectsGroups(t *testing.T) {
	f := newTestFleet(t, 200, 60)
	result, err := New(f, 160, 0).Check(t.Context(), computeAnswer(t, f, `node_load1`, includeAll))
	require.NoError(t, err)
	require.Equal(t, Result{StrictPoints: 20 * 5}, result)
	_, err = New(f, 160, 0).Check(t.Context(), computeAnswer(t, f, `sum(node_load1)`, includeAll))
	require.ErrorIs(t, err, ErrTooLarge)
}

// Every built-in panel must be checkable and show 1 to 50 lines, and every per-host rule must fire
// for some hosts, but few.
func TestBuiltInQueriesHaveRealisticResults(t *testing.T) {
	f := newTestFleet(t, 500, 60)
	mix := querymix.New(f, querymix.Config{Seed: 1, Panels: 100, Alerts: 20, PooledQuantiles: true})
	for index, panel := range mix.ListPanels() {
		if len(panel.Text) > 5 && panel.Text[:5] == "topk(" {
			_, err := New(f, 1, 0).planQuery(panel.Text)
			require.NoError(t, err)
			continue
		}
		rowCount := len(computeAnswer(t, f, panel.Text, includeAll).Rows)
		if panel.Class != querymix.Alert {
			require.True(t, rowCount >= 1 && rowCount <= 50, "%d rows: %s", rowCount, panel.Text)
		} else if index%2 == 0 {
			require.True(t, rowCount >= 1 && rowCount <= 5, "%d rows: %s", rowCount, panel.Text)
		}
	}
}
