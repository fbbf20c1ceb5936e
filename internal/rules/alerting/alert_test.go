package alerting

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/rules/condition"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// stepCountingEngine records the text and step count of each query that gathers rows.
type stepCountingEngine struct {
	ruleeval.Engine
	queries    []string
	stepCounts []int
}

func (e *stepCountingEngine) RangeBatch(ctx context.Context, published topology.Published, queries []query.BatchQuery) []query.BatchResult {
	for _, batched := range queries {
		if !strings.HasPrefix(batched.Query, "count(") {
			e.queries, e.stepCounts = append(e.queries, batched.Query), append(e.stepCounts, batched.Steps.Count)
		}
	}
	return e.Engine.RangeBatch(ctx, published, queries)
}

func TestCatchUpOfANewRuleStartsWithOneStep(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "for: 2m"))
	for step := range int64(2 * maxBatchSteps) {
		f.Write("load", "a", startTime+step*pane, 2)
	}
	f.Publish(startTime)
	node := startNode(f)
	engine := node.recordQueries()
	node.Advance(startTime + (maxBatchSteps+2)*pane)
	require.Equal(t, []int{1, maxBatchSteps, 1}, engine.stepCounts)
	require.Equal(t, "firing", node.listAlerts()[0].State)
}

// In a script, one character is one pane: the load of host a, and the expected state after it.
func TestTransitions(t *testing.T) {
	for _, test := range []struct{ name, groupFields, ruleFields, loads, states string }{
		{"immediate", "", "", "0220200", ".FF.F.."},
		{"for", "", "for: 30s", "022022220", ".PP.PPFF."},
		{"keep_firing_for", "", "for: 15s, keep_firing_for: 30s", "020220020000", ".P.PFFFFFF.."},
		{"interval", "interval: 1m,", "", "0222200002", "....FFFF.."},
		{"query_offset", "query_offset: 30s,", "", "0002200000", ".....FF..."},
	} {
		for _, failsOver := range []bool{false, true} {
			t.Run(fmt.Sprint(test.name, " failover ", failsOver), func(t *testing.T) {
				f := rulestest.NewFixture(t, rulestest.FormatAlertRule(test.groupFields, test.ruleFields))
				node, states := startNode(f), ""
				for step, load := range test.loads {
					f.Write("load", "a", startTime+int64(step)*pane, float64(load-'0'))
					if failsOver {
						node = startNode(f)
					}
					node.Advance(startTime + int64(step)*pane)
					state := "."
					for _, alert := range node.listAlerts() {
						state = map[string]string{"pending": "P", "firing": "F"}[alert.State]
					}
					states += state
				}
				require.Equal(t, test.states, states)
			})
		}
	}
}

// Skipped publications and failovers must not change the ALERTS series.
func TestCatchUpAndFailoverGiveTheSameSeries(t *testing.T) {
	for seed := range uint64(5) {
		run := func(isDisturbed bool, ruleFields string) string {
			f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ruleFields))
			node, loads, faults := startNode(f), rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
			for step := range int64(80) {
				for host := range 5 {
					f.Write("load", strconv.Itoa(host), startTime+step*pane, float64(min(loads.IntN(2+host*host), 2)))
				}
				if isDisturbed && faults.IntN(5) == 0 {
					node = startNode(f)
				}
				if !isDisturbed || step == 0 || step == 79 || faults.IntN(3) == 0 {
					node.Advance(startTime + step*pane)
				}
			}
			return node.QueryRange(`ALERTS`) + node.QueryRange(`ALERTS_FOR_STATE`)
		}
		for _, ruleFields := range []string{"for: 45s", "for: 15s, keep_firing_for: 45s"} {
			expected := run(false, ruleFields)
			require.Contains(t, expected, `alertstate="firing"`)
			require.Equal(t, expected, run(true, ruleFields), "seed %d, %s", seed, ruleFields)
		}
	}
}

func TestNotifications(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	step := func(index int64, load float64) {
		f.Write("load", "a", startTime+index*pane, load)
	}
	step(0, 2)
	node.Advance(startTime)
	require.Equal(t, []string{"a from 0"}, describeSent(node.dispatch()))
	node.Advance(startTime + pane)
	require.Empty(t, node.dispatchChanges(), "an unchanged alert is not sent at every pane")
	f.AdvanceClock(notifier.ResendInterval)
	require.Equal(t, []string{"a from 0"}, describeSent(node.dispatch()))

	step(2, 0)
	node.Advance(startTime + 2*pane)
	node = startNode(f)
	node.Advance(startTime + 3*pane)
	require.Equal(t, []string{"a from 0 to 2"}, describeSent(node.dispatch()), "the next evaluator sends an end that was saved but not sent")

	step(4, 2)
	step(5, 0)
	node.Advance(startTime + 6*pane)
	require.Equal(t, []string{"a from 4", "a from 4 to 5"}, describeSent(node.dispatch()), "an alert inside a catch-up is not missed")

	step(7, 2)
	node.Advance(startTime + 7*pane)
	require.Equal(t, []string{"a from 7"}, describeSent(node.dispatch()))
	f.WriteRules("groups: []")
	require.NoError(t, node.Reload(t.Context()))
	node.Advance(startTime + 8*pane)
	require.Equal(t, []string{"a from 7 to 8"}, describeSent(node.dispatch()), "removing a rule ends its alerts")
	require.Empty(t, node.QueryInstant("ALERTS"))
}

func TestEndIsResentForFifteenMinutes(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	resend := func() []string {
		f.AdvanceClock(2 * notifier.ResendInterval)
		return describeSent(node.dispatch())
	}
	stepAndResend := func(index int64, load float64) []string {
		f.Write("load", "a", startTime+index*pane, load)
		node.Advance(startTime + index*pane)
		node.dispatch()
		return resend()
	}
	require.Equal(t, []string{"a from 0"}, stepAndResend(0, 2))
	require.Equal(t, []string{"a from 0 to 1"}, stepAndResend(1, 0))
	require.Equal(t, []string{"a from 2"}, stepAndResend(2, 2), "an alert that fires again is not ended")
	require.Equal(t, []string{"a from 2 to 3"}, stepAndResend(3, 0))
	require.Equal(t, []string{"a from 2 to 3"}, stepAndResend(63, 0))
	require.Empty(t, stepAndResend(64, 0))
}

func TestIncompleteEvaluationKeepsTheState(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	f.Write("load", "a", startTime, 2)
	f.Write("load", "a", startTime+pane, 0)
	node.Advance(startTime)
	node.dispatch()

	f.IsUnavailable.Store(true)
	node.Advance(startTime + 2*pane)
	f.AdvanceClock(notifier.ResendInterval)
	require.Equal(t, []string{"a from 0"}, describeSent(node.dispatch()))
	own := node.describeRule(node.incomplete)
	require.Equal(t, "firing", own.State)
	require.Contains(t, own.Alerts[0].Annotations.Get("description"), "partition 3 has no replica")

	f.IsUnavailable.Store(false)
	node.Advance(startTime + 2*pane)
	require.Equal(t, []string{"a from 0 to 1"}, describeSent(node.dispatch()))

	now := time.Now()
	node.progress.observeWatermark(now.UnixMilli(), now)
	require.Empty(t, node.describeIncompleteness(now.Add(maxStallDuration)))
	require.Contains(t, node.describeIncompleteness(now.Add(2*maxStallDuration)), "stalled")
}

func TestLateSampleEndsTheFiringThatItDisproves(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "for: 30s"))
	node := startNode(f)
	f.Write("load", "a", startTime, 2)
	f.Write("load", "a", startTime+2*pane, 2)
	node.Advance(startTime)
	node.Advance(startTime + 2*pane)
	f.Write("load", "a", startTime+pane, 0)
	node = startNode(f)
	node.Advance(startTime + 3*pane)
	require.Equal(t, []string{"a from 2", "a from 2 to 2"}, describeSent(node.dispatch()))
	require.Equal(t, "pending", node.listAlerts()[0].State)
}

func TestTimerOfANewRuleStartsAtItsLoad(t *testing.T) {
	f := rulestest.NewFixture(t, "groups: []")
	f.Write("load", "a", startTime, 2)
	node := startNode(f)
	node.Advance(startTime + 100*pane)
	f.WriteRules(`groups: [{name: a, rules: [{alert: Missing, expr: 'absent(up{instance="new"})', for: 10m}]}]`)
	require.NoError(t, node.Reload(t.Context()))
	node.Advance(startTime + 110*pane)
	node = startNode(f)
	node.Advance(startTime + 140*pane)
	require.Empty(t, node.dispatch())
	node.Advance(startTime + 141*pane)
	require.Equal(t, []string{"new from 141"}, describeSent(node.dispatch()))
}

func TestOnlyStepsOfHistoryAreSkipped(t *testing.T) {
	for loadedAt, expected := range map[int64]float64{startTime: 0, startTime + 2000*pane: 1000 - maxHistorySteps} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
		f.Clock.Store(loadedAt)
		node := startNode(f)
		node.Advance(startTime)
		node.Advance(startTime + 1000*pane)
		require.Equal(t, expected, testutil.ToFloat64(node.metrics.skippedSteps))
	}
}

func TestOutageOfHoursLosesNoNotification(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "for: 1m"))
	f.Write("load", "a", startTime, 2)
	startNode(f).Advance(startTime)
	f.Write("load", "a", startTime+10*pane, 0)
	f.Write("load", "b", startTime+500*pane, 2)
	node := startNode(f)
	node.Advance(startTime + 1000*pane)
	require.Equal(t, []string{"a from 4", "a from 4 to 10", "b from 504", "b from 504 to 520"}, node.dispatchChanges())
}

func TestRuleRemovedAtARestartResolvesItsAlerts(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "")), t.TempDir()
	f.Write("load", "a", startTime, 2)
	node := startNodeWith(f, directory, f.Path)
	node.Advance(startTime)
	node.dispatch()
	node.Advance(startTime + pane)
	f.WriteRules("groups: []")
	node = startNodeWith(f, directory, f.Path)
	node.Advance(startTime + 2*pane)
	require.Equal(t, []string{"a from 0 to 2"}, describeSent(node.dispatch()))
	require.Empty(t, node.QueryInstant("ALERTS"))
}

func TestLongKeepFiringTimerSurvivesFailover(t *testing.T) {
	const keepFiringPanes = 3 * maxBatchSteps
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", fmt.Sprintf(`keep_firing_for: %ds, annotations: {value: "{{ $value }}"}`, keepFiringPanes*pane/1000)))
	f.Write("load", "a", startTime, 2)
	f.Write("load", "a", startTime+pane, 0)
	node := startNode(f)
	node.Advance(startTime)
	node.Advance(startTime + (keepFiringPanes-1)*pane)
	node = startNode(f)
	node.Advance(startTime + keepFiringPanes*pane)
	sent := node.dispatch()
	require.Equal(t, []string{"a from 0"}, describeSent(sent))
	require.Equal(t, "2", sent[0].Annotations.Get("value"))
	node.Advance(startTime + (keepFiringPanes+1)*pane)
	require.Equal(t, []string{fmt.Sprint("a from 0 to ", keepFiringPanes+1)}, describeSent(node.dispatch()))
	require.Zero(t, testutil.ToFloat64(node.metrics.skippedSteps))
}

func TestFailedStepsKeepTheState(t *testing.T) {
	for ruleFile, cause := range map[string]string{
		rulestest.FormatAlertRule("limit: 1,", ""):                                        "exceeded limit of 1 with 2 alerts",
		rulestest.FormatAlertRule("", "labels: {instance: same}"):                         "same labelset",
		"groups: [{name: a, rules: [{alert: High, expr: (load > 1) + on () vector(0)}]}]": "multiple matches",
	} {
		f := rulestest.NewFixture(t, ruleFile)
		node := startNode(f)
		node.Advance(startTime - pane)
		f.Write("load", "a", startTime, 2)
		f.Write("load", "b", startTime+pane, 2)
		node.Advance(startTime + 3*pane)
		require.Len(t, node.listAlerts(), 1, cause)
		require.Contains(t, node.describeIncompleteness(f.AdvanceClock(maxFailureDuration)), cause)
	}
}

func TestRulesOfOneNameKeepTheirOwnState(t *testing.T) {
	f := rulestest.NewFixture(t, "groups: [{name: a, rules: [{alert: High, expr: load > 1}, {alert: High, expr: load > 5}]}]")
	f.Write("load", "a", startTime, 2)
	startNode(f).Advance(startTime)
	node := startNode(f)
	node.Advance(startTime + pane)
	require.Equal(t, []string{"a from 0"}, describeSent(node.dispatch()))
}

// smallReadSummaries refuses a read of over maxSeries series that sets its own memory limit.
type smallReadSummaries struct {
	query.Summaries
	maxSeries, refusalCount int
}

func (s *smallReadSummaries) ReadSamples(ctx context.Context, epoch topology.Epoch, selection summary.Selection) ([]summary.Series, error) {
	series, err := s.Summaries.ReadSamples(ctx, epoch, selection)
	if selection.MaxBytes > 0 && len(series) > s.maxSeries {
		s.refusalCount++
		return nil, summary.ErrMemoryLimit.Errorf("%d series", len(series))
	}
	return series, err
}

func TestLargeSavedStateIsRestoredInParts(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules(slices.Repeat([]string{"load > 1"}, 20)...))
	f.Write("load", "a", startTime, 2)
	startNode(f).writeLegacyState(0, map[string]int64{"a": 0})
	node := startNode(f)
	summaries := &smallReadSummaries{Summaries: node.Config.Summaries, maxSeries: 3}
	node.Config.Summaries = summaries
	node.Advance(startTime + pane)
	require.Zero(t, summaries.refusalCount)
	require.Equal(t, slices.Repeat([]string{"a from 0"}, 20), describeSent(node.dispatch()))
}

func TestRestoredAlertsHaveTheirValues(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `annotations: {value: "{{ $value }}"}`))
	f.Write("load", "a", startTime, 2)
	f.Write("load", "b", startTime, 3)
	f.Write("load", "b", startTime+pane, 0)
	first := startNode(f)
	first.Advance(startTime)
	first.dispatch()
	first.Advance(startTime + pane)
	node := startNode(f)
	node.Advance(startTime + pane)
	sent := node.dispatch()
	require.Equal(t, []string{"a from 0", "b from 0 to 1"}, describeSent(sent))
	require.Equal(t, []string{"2", "3"}, []string{sent[0].Annotations.Get("value"), sent[1].Annotations.Get("value")})
}

func TestTemplates(t *testing.T) {
	f := rulestest.NewFixture(t, `groups:
- name: a
  labels: {team: core, severity: low}
  rules:
  - alert: High
    expr: load > 1
    labels:
      severity: '{{ if gt $value 2000.0 }}page{{ else }}ticket{{ end }}'
    annotations:
      summary: '{{- $labels.instance }} is at {{ $value | humanize }}{{ $labels.missing }} {{ $.Labels.__name__ -}} '
      total: '{{ with query "sum(load)" }}{{ . | first | value }}{{ end }}'
      defined: '{{ define "x" }}<{{ . }}>{{ end }}{{ template "x" $externalURL }}'
      broken: '{{ query "absent(load)" | first }}'
`)
	node := startNode(f)
	f.Write("load", "a", startTime, 1500)
	f.Write("load", "b", startTime, 3000)
	node.Advance(startTime)
	alerts := node.listAlerts()
	require.Equal(t, `{alertname="High", instance="a", severity="ticket", team="core"}`, alerts[0].Labels.String())
	require.Equal(t, "page", alerts[1].Labels.Get("severity"))
	require.Equal(t, "b is at 3k load", alerts[1].Annotations.Get("summary"))
	require.Equal(t, "4500", alerts[1].Annotations.Get("total"))
	require.Equal(t, "<http://panedb.test>", alerts[1].Annotations.Get("defined"))
	require.Regexp(t, "^<error expanding template: [^%]+>$", alerts[1].Annotations.Get("broken"))

	f.Write("load", "a", startTime+pane, 2500)
	f.Write("load", "b", startTime+pane, 3000)
	node.Advance(startTime + pane)
	alerts = node.listAlerts()
	require.Equal(t, "page", alerts[0].Labels.Get("severity"))
	require.Equal(t, "5500", alerts[1].Annotations.Get("total"))
}

func listHostSamples(count int) []promql.Sample {
	samples := make([]promql.Sample, count)
	for i := range samples {
		samples[i] = promql.Sample{Metric: labels.FromStrings("instance", fmt.Sprintf("host-%06d:9100", i), "job", "node"), F: float64(i)}
	}
	return samples
}

func BenchmarkExpand(b *testing.B) {
	templates, samples := map[string]string{"summary": "{{ $labels.instance }} is at {{ $value | humanize }}"}, listHostSamples(60_000)
	for b.Loop() {
		expanding := &expander{ctx: b.Context(), maxOutputBytes: maxTemplateBytes}
		for _, sample := range samples {
			expanding.expand(&ruleset.Rule{}, templates, sample)
		}
	}
}

// BenchmarkStep applies one pane to 60,000 alerts that keep firing.
func BenchmarkStep(b *testing.B) {
	definition, err := ruleset.NewRule(ruleset.Definition{Name: "High", Expression: "load > -1", Labels: map[string]string{"target": "{{ $labels.instance }}"}}, "", 0)
	require.NoError(b, err)
	node, state := startNode(rulestest.NewFixture(b, "groups: []")), newAlertRule(definition)
	state.outbox = notifier.NewOutbox(notifier.OutboxConfig{Source: state}, node.notifier.GetExternalLabels())
	state.start(startTime+pane, ruleset.StartDocument{}, nil, time.Time{})
	result := matrix.New(matrix.Steps{Start: startTime, Interval: pane, Count: 1}, nil)
	for _, sample := range listHostSamples(60_000) {
		result.AppendRow(sample.Metric)[0] = sample.F
	}
	applyPane := func() {
		result.Steps.Start, state.outputs = result.Steps.Start+pane, nil
		run := node.evaluator.prepareRun(nil, nil, newAdmission(node.alertBudget, map[string]*alertRule{"": state}))
		run.published.Watermark = result.Steps.Start
		read := segmentRead{segment: state.segments[0], rows: condition.Update{Patches: []condition.Patch{{Steps: result.Steps, Rows: result}}}}
		run.evaluateRule(b.Context(), &ruleRead{state: state, newSteps: result.Steps, segments: []segmentRead{read}})
		require.Equal(b, 60_000, state.sizes.alertCount)
	}
	node.publications.addEpoch(topology.Epoch{Watermark: startTime}, time.Now())
	for applyPane(); b.Loop(); {
		applyPane()
	}
}
