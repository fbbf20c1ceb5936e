package alerting

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	promnotifier "github.com/prometheus/prometheus/notifier"
	"github.com/prometheus/prometheus/promql"
	promrules "github.com/prometheus/prometheus/rules"
	"github.com/prometheus/prometheus/util/teststorage"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

// In each file, a group reads only itself and the groups before it, or all groups read each other.
var comparedRuleFiles = map[string]struct {
	content string
	queries []string
}{
	"intervals": {`groups:
- name: fast
  interval: 5s
  rules:
  - {record: fast, expr: load * 2}
  - {alert: Fast, expr: fast > 8, for: 12s}
- name: odd
  interval: 20s
  rules:
  - {record: odd, expr: 'sum by (job) (fast > 2)', labels: {unit: '$1'}}
  - {alert: Odd, expr: odd > 20, for: 30s, keep_firing_for: 50s}
- name: half
  interval: 30s
  rules:
  - {record: half, expr: 'topk(2, load * 100 + on (instance) group_left (job) rank)'}
  - {record: number, expr: 1 + 2}
- name: slow
  interval: 7m
  rules:
  - {record: slow, expr: 'max_over_time(odd[7m])'}
  - {alert: Slow, expr: slow}
- name: offset
  query_offset: 25s
  rules:
  - {alert: Offset, expr: load > 4, for: 20s}
`, []string{
		`fast`, `odd{job="even"}`, `half`, `half{instance=~"1|2"}`, `slow`, `number`, `count_over_time(odd[2m])`, `sum(odd offset 50s)`, `timestamp(odd)`,
		`absent(odd{job="odd",unit=~".+"})`, `absent_over_time(half{instance="1"}[1m])`, `max_over_time(sum(odd)[3m:45s])`, `fast offset -30s`,
		`count by (__name__) ({job="even",__name__!~"ALERTS.*|panedb.*"})`, `sum(count_over_time({__name__=~"load|odd"}[1m]))`, `{__name__=~"odd|number|rank"}`,
		`sum({instance="3",__name__=~"[a-o].*"})`, `odd @ end()`,
	}},
	"durations": {`groups:
- name: a
  interval: 30s
  rules:
  - {record: windowed, expr: 'count_over_time(load[4 * step() + range() + 30s])'}
  - {record: shifted, expr: 'load offset (step() + 15s)'}
  - {alert: High, expr: 'max_over_time(load[4 * step() + 30s]) > 7'}
`, []string{`windowed`, `shifted`, `sum_over_time(windowed[4 * step() + 1m])`}},
	"order": {`groups:
- name: a
  rules:
  - {alert: Before, expr: doubled > 10}
  - {alert: RateBefore, expr: 'delta(doubled[1m]) > 4'}
  - {record: previous, expr: doubled + 1}
  - {record: windowed, expr: 'sum_over_time(doubled[45s])'}
  - {record: extrapolated, expr: 'delta(doubled[1m])'}
  - {record: doubled, expr: (load > 1) * 2}
  - {record: current, expr: doubled - previous}
  - {alert: After, expr: doubled > 10}
  - {record: x, expr: load, labels: {window: 5m}}
  - {record: x, expr: 'max_over_time(x{window="5m"}[30d])', labels: {window: 30d}}
`, []string{`previous`, `windowed`, `extrapolated`, `current`, `x`, `x{window="30d"}`, `sum_over_time(current[5m])`}},
	"cycles": {`groups:
- name: a
  rules:
  - {record: last_high, expr: timestamp(load == 9) or last_high}
  - {record: total, expr: (total + load) or load}
  - {record: ping, expr: (pong + 1) or vector(0)}
  - {record: names, expr: 'count({__name__=~"names|load|total"})'}
  - {alert: Quiet, expr: time() - last_high > 60}
- name: b
  interval: 30s
  rules:
  - {record: pong, expr: ping % 7}
`, []string{`last_high`, `total`, `ping`, `pong`, `names`, `changes(total[2m])`}},
	"failures": {`groups:
- name: a
  rules:
  - {record: collided, expr: load > 7, labels: {instance: same}}
  - {record: joined, expr: (load > 7) + on (job) max by (job) (rank)}
  - {record: above, expr: sum(joined)}
- name: b
  limit: 2
  rules:
  - {record: limited, expr: load > 5}
`, []string{`collided`, `joined`, `joined{job="odd"}`, `collided{job="odd"}`, `above`, `limited`, `count_over_time(joined[1m])`}},
	"alerts": {`groups:
- name: other
  interval: 30s
  rules:
  - {alert: Info, expr: load < 2, labels: {severity: info}}
- name: a
  labels: {team: core}
  rules:
  - {alert: Early, expr: 'count(ALERTS{alertname="Fault",alertstate="firing"})'}
  - {alert: Maintenance, expr: load > 6}
  - alert: Fault
    expr: load > 3 unless on (instance) ALERTS{alertname="Maintenance"}
    for: 15s
    labels: {site: '{{ $externalLabels.site }}-{{ $labels.instance }}', empty: ''}
    annotations:
      summary: '{{ $labels.instance }} in {{ $externalLabels.region }} is at {{ $value | humanize }}'
      link: '{{ $externalURL }}{{ "load > 3" | graphLink }}'
  - {alert: Hysteresis, expr: 'load > 7 or load > 2 and on (instance) ALERTS{alertname="Hysteresis"}'}
  - {alert: Inhibitor, expr: 'group by (job) (ALERTS{severity="info"})', labels: {severity: none}}
  - {record: alert_count, expr: 'count(ALERTS{alertname=~"Fault|Info"})'}
`, []string{`alert_count`, `count_over_time(ALERTS[1m])`}},
}

// prometheusRuler is Prometheus's rule groups over its own storage.
type prometheusRuler struct {
	storage *teststorage.TestStorage
	groups  []*promrules.Group
	sent    notificationSet
	// externalLabels are added as Prometheus's notifier adds them.
	externalLabels labels.Labels
}

// notificationSet holds the first description of each start and end of firing.
type notificationSet map[string]string

func (s notificationSet) add(alert notifier.PostableAlert, isResolved bool) {
	key := fmt.Sprint(alert.Labels, " from ", alert.StartsAt.UnixMilli()-startTime)
	if isResolved {
		key += fmt.Sprint(" to ", alert.EndsAt.UnixMilli()-startTime)
	}
	if _, found := s[key]; !found {
		s[key] = fmt.Sprint(alert.Annotations, alert.GeneratorURL)
	}
}

func newPrometheusRuler(t *testing.T, f *rulestest.Fixture) *prometheusRuler {
	ruler := &prometheusRuler{storage: teststorage.New(t), sent: notificationSet{}, externalLabels: labels.FromMap(f.ExternalLabels)}
	ruler.loadRules(t, f.Path)
	return ruler
}

// loadRules keeps the state of the groups, by their position.
func (r *prometheusRuler) loadRules(t *testing.T, path string) {
	previous := r.groups
	r.groups = nil
	address := &url.URL{Scheme: "http", Host: "panedb.test"}
	manager := promrules.NewManager(&promrules.ManagerOptions{
		ExternalURL: address, QueryFunc: promrules.EngineQueryFunc(querytest.Prometheus, r.storage), Context: t.Context(), Parser: compiler.Parser(),
		AppendableV2: r.storage, Queryable: r.storage, Logger: slog.New(slog.DiscardHandler), ResendDelay: 24 * time.Hour,
		NotifyFunc: promrules.SendAlerts(r, address.String()),
	})
	groups, errs := manager.LoadGroups(time.Duration(pane)*time.Millisecond, r.externalLabels, address.String(), nil, false, path)
	require.Empty(t, errs)
	definitions, err := ruleset.Load([]string{path})
	require.NoError(t, err)
	for _, definition := range definitions {
		r.groups = slices.Compact(append(r.groups, groups[promrules.GroupKey(path, definition.Group)]))
	}
	for index, group := range r.groups {
		if index < len(previous) {
			group.CopyState(previous[index])
		}
		for _, alerting := range group.AlertingRules() {
			alerting.SetRestored(true)
		}
	}
}

// Send implements promrules.Sender.
func (r *prometheusRuler) Send(alerts ...*promnotifier.Alert) {
	for _, alert := range alerts {
		builder := labels.NewBuilder(r.externalLabels)
		alert.Labels.Range(func(label labels.Label) { builder.Set(label.Name, label.Value) })
		r.sent.add(notifier.PostableAlert{Labels: builder.Labels(), Annotations: alert.Annotations, StartsAt: alert.StartsAt, EndsAt: alert.EndsAt, GeneratorURL: alert.GeneratorURL}, alert.EndsAt.Sub(alert.StartsAt) < 24*time.Hour)
	}
}

// evaluate runs the groups at their times in (after, through].
func (r *prometheusRuler) evaluate(ctx context.Context, after, through int64) {
	for now := after + 1000; now <= through; now += 1000 {
		for _, group := range r.groups {
			if (now-group.QueryOffset().Milliseconds())%group.Interval().Milliseconds() == 0 {
				group.Eval(ctx, time.UnixMilli(now))
			}
		}
	}
}

// Through skipped publications and failovers, and on both sides of the boundary of
// the stored points, rules give the series and the notifications that Prometheus gives.
func TestRulesMeanTheSameAsInPrometheus(t *testing.T) {
	longtest.Skip(t)
	for name, file := range comparedRuleFiles {
		for _, isDisturbed := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " disturbed ", isDisturbed), func(t *testing.T) {
				sampleSubtest(t)
				compareWithPrometheus(t, file.content, append([]string{"ALERTS", "ALERTS_FOR_STATE"}, file.queries...), isDisturbed)
			})
		}
	}
}

func compareWithPrometheus(t *testing.T, content string, queries []string, isDisturbed bool) {
	const stepCount = 80
	f, random := rulestest.NewFixture(t, content), rand.New(rand.NewPCG(uint64(len(t.Name())), 1))
	f.ExternalLabels = map[string]string{"region": "north", "site": "x"}
	ruler, sent := newPrometheusRuler(t, f), notificationSet{}
	// The first load makes the names known, so that the second gives them no initial history.
	f.Publish(startTime - ruleset.InitialHistory)
	f.WriteRules(`groups: [{name: a, rules: [{record: unused, expr: 'count({__name__=~".+",unused="1"})'}]}]`)
	node := startNode(f)
	f.Publish(startTime)
	f.WriteRules(content)
	require.NoError(t, node.Reload(t.Context()))
	loads := make([]float64, 5)
	for step := int64(1); step <= stepCount; step++ {
		watermark, appender := startTime+step*pane, ruler.storage.Appender(t.Context())
		for host := range loads {
			if random.IntN(3) == 0 {
				loads[host] = append([]float64{matrix.Absent}, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)[random.IntN(11)]
			}
			for metric, value := range map[string]float64{"load": loads[host], "rank": float64(host)} {
				set, timestamp := labels.FromStrings("__name__", metric, "instance", strconv.Itoa(host), "job", []string{"even", "odd"}[host%2]), watermark-int64(host)*3100
				_, err := appender.Append(0, set, timestamp, value)
				require.NoError(t, err)
				f.Cluster.Append(set, timestamp, value)
			}
		}
		require.NoError(t, appender.Commit())
		ruler.evaluate(t.Context(), watermark-pane, watermark)
		if isDisturbed && random.IntN(10) == 0 {
			node = startNode(f)
		}
		if isDisturbed && step%10 != 0 && random.IntN(3) > 0 {
			continue
		}
		node.Advance(watermark)
		for _, alert := range node.dispatch() {
			sent.add(alert, alert.EndsAt.Before(time.Now()))
		}
		for i := 0; step%10 == 0 && i < len(queries); i++ {
			compareQuery(t, node, ruler, query.Request{Query: queries[i], Start: startTime, End: watermark, Step: []int64{pane, 4 * pane, 7000}[step/10%3]})
			compareQuery(t, node, ruler, query.Request{Query: queries[i], Time: new(watermark - random.Int64N(2)*random.Int64N(step*pane))})
		}
	}
	require.Equal(t, slices.Sorted(maps.Keys(ruler.sent)), slices.Sorted(maps.Keys(sent)))
	if !isDisturbed {
		require.Equal(t, ruler.sent, sent)
	}
	require.Zero(t, f.Outcomes[store.Conflict])
	require.Equal(t, strings.Contains(content, "alert:"), len(sent) > 5)
	for _, text := range queries[2:] {
		require.NotEmpty(t, node.QueryRange(text), text)
	}
}

func compareQuery(t *testing.T, node *testNode, ruler *prometheusRuler, request query.Request) {
	expected := querytest.EvaluateOn(t.Context(), querytest.Prometheus, ruler.storage, request)
	require.NoError(t, expected.Err, request.Query)
	if vector, isVector := expected.Value.(promql.Vector); isVector {
		slices.SortFunc(vector, func(a, b promql.Sample) int { return labels.Compare(a.Metric, b.Metric) })
	}
	actual, err := querytest.Run(t.Context(), node.Queries, request)
	require.NoError(t, err, request.Query)
	require.Equal(t, expected.Value.String(), querytest.ConvertResult(actual).String(), "%s, step %d, at watermark %d", request.Query, request.Step, node.Epoch().Watermark)
}
