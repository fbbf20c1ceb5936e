package condition

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// follower is a caller that applies the updates of one rule.
type follower struct {
	rule    *ruleset.Rule
	epoch   topology.Epoch
	through int64
	// steps holds the printed points by step time, or nil for a step that has failed.
	steps map[int64]map[labels.Labels]string
}

func newFollower(rule *ruleset.Rule) *follower {
	return &follower{rule: rule, steps: map[int64]map[labels.Labels]string{}}
}

func (f *follower) newRequest(steps matrix.Steps) Request {
	maps.DeleteFunc(f.steps, func(time int64, _ map[labels.Labels]string) bool { return time < steps.Start })
	request := Request{Rule: f.rule, Steps: steps, HeldCount: steps.CountThrough(f.through), HeldEpoch: f.epoch}
	for time, points := range f.steps {
		if points == nil {
			request.FailedTimes = append(request.FailedTimes, time)
		}
	}
	return request
}

func (f *follower) applyPatch(patch Patch) {
	for step := range patch.Steps.Count {
		time := patch.Steps.Time(step)
		if f.through = max(f.through, time); patch.Err != nil {
			f.steps[time] = nil
			continue
		} else if patch.Scope == nil {
			f.steps[time] = map[labels.Labels]string{}
		}
		maps.DeleteFunc(f.steps[time], func(row labels.Labels, _ string) bool { return patch.Scope.Contains(row) })
		for row, set := range patch.Rows.Labels {
			if patch.Rows.HasPoint(row, step) {
				f.steps[time][set] = fmt.Sprint(patch.Rows.Row(row)[step], patch.Rows.Histogram(row, step))
			}
		}
	}
}

// evaluateAlone returns the rows of a rule without any sharing or revision.
func (n *testNode) evaluateAlone(rule *ruleset.Rule, steps matrix.Steps) *follower {
	ctx, task := ruleeval.WithScope(n.T.Context(), ruleeval.Scope{IsStrict: true}), ruleeval.NewTask(rule, rule.Text, steps)
	if task.IsOneOff = true; rule.IsSequential {
		task.Parts = n.reader.recordings.EvaluateSequentially(ctx, n.GetPublished(), rule, rule.Text, steps)
	} else {
		ruleeval.RunTasks(ctx, n.Engine, n.GetPublished(), &task)
	}
	expected := newFollower(rule)
	for _, part := range task.Parts {
		expected.applyPatch(Patch{Steps: part.Steps, Rows: part.Matrix, Err: part.Err})
	}
	return expected
}

const historyRecordings = `
  - {record: "host:requests", expr: "sum by (instance, service) (rate(requests_total[1m]))"}
  - {record: "service:requests", expr: "sum by (service) (host:requests)", labels: {instance: fleet}}
  - {record: "zone:load", expr: "load * on (instance) group_left (zone) host_info"}
  - {record: "total:load", expr: "(total:load + load) or load"}
- name: limited
  limit: 3
  rules: [{record: "high:load", expr: "load > 3"}]
- name: alerts
  rules:`

var historyExpressions = []string{
	`load > 1`, `load > 3`, `load >= 3`, `load < 2`, `rate(errors_total{code!="200"}[2m]) / rate(requests_total[2m]) > 0.5`,
	`sum by (service) (rate(requests_total{service="api"}[1m])) > 1`, `max by (service, code) (errors_total) > 100`, `avg(load) > 2`,
	`histogram_quantile(0.9, sum by (service, le) (rate(latency_bucket[2m]))) > 0.1`, `sum without (instance) (increase(errors_total[1m] offset 1m))`,
	`topk by (service) (1, load)`, `load > scalar(avg(memory))`, `load or on (service) memory`, `load unless on (service) memory > 4`,
	`load * on (instance) group_left (zone) host_info`, `host_info * on (instance) group_right (zone) load`, `load / on (service) (memory > 4)`,
	`label_replace(load, "instance", "$1", "service", "(.*)") > 5`, `count_values by (service) ("instance", load)`, `absent(load{instance="host-1"} > 2)`,
	`max_over_time(rate(requests_total[1m])[3m:30s] offset 30s) > 1`, `load offset -45s > 2`, `load @ end() > memory @ 1800000200`, `orphan > 2`,
	`sum by (service) (rate(native_seconds[1m]))`, `{__name__=~"load|memory"} > 4`, `quantile_over_time_by(0.5, load[2m], "service") > 2`,
	`host:requests{service="db"} > 1`, `avg_over_time(host:requests[2m]) > 1`, `service:requests{instance="fleet"} > 2`, `zone:load{zone="east"} > 2`,
	`high:load`, `total:load > 10`,
}

// manyPartitions makes the searches of the index most of the cost of a small revision.
var manyPartitions = querytest.Options{PartitionCount: 64}

func TestUpdatesGiveTheRowsOfEachEpoch(t *testing.T) {
	longtest.Skip(t)
	for seed, version := range []topology.ClusterVersion{topology.ClusterVersion3, topology.ClusterVersion2} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { checkHistory(t, uint64(seed), version, querytest.Options{}) })
	}
	t.Run("kept cells", func(t *testing.T) { checkHistory(t, 2, topology.ClusterVersion3, manyPartitions) })
}

func checkHistory(t *testing.T, seed uint64, version topology.ClusterVersion, options querytest.Options) {
	const duration, generatedCount, maxStepCount = 8 * 60_000, 30, 20
	random, expressions := rand.New(rand.NewPCG(seed, 1)), slices.Clone(historyExpressions)
	for len(expressions) < len(historyExpressions)+generatedCount {
		text := querytest.Generator{Random: random}.GenerateVector(3)
		if _, err := compiler.Compile(text, compiler.Options{}); err == nil {
			expressions = append(expressions, text)
		}
	}
	n := startNodeWith(t, options, historyRecordings, expressions...)
	n.Cluster.Map.ClusterVersion = version
	var followers []*follower
	for _, rule := range n.alerts {
		followers = append(followers, newFollower(rule))
	}
	writes, scopedCount := querytest.GenerateHistory(random, 9, duration), 0
	for now := querytest.HistoryStart + 2*pane; now < querytest.HistoryStart+duration; now += random.Int64N(3 * pane) {
		switch random.IntN(12) {
		case 0:
			n.DeleteSeries(`errors_total{instance="host-2"}`)
		case 1:
			n.AppendWithFlags(labels.FromStrings("__name__", "memory", "instance", "imported"), now-90_000, 5, store.BypassLateness|store.Imported)
		}
		writes = n.Replay(writes, now)
		published := n.GetPublished()
		steps := ruleset.ListSteps(max(querytest.HistoryStart, published.Watermark-maxStepCount*pane), published.Watermark, pane)
		// A rule that skips an epoch needs the changes since an older one.
		active := slices.DeleteFunc(slices.Clone(followers), func(*follower) bool { return random.IntN(8) == 0 })
		var requests []Request
		for _, current := range active {
			requests = append(requests, current.newRequest(steps))
		}
		for i, update := range n.reader.ReadRows(t.Context(), published, requests) {
			require.NoError(t, update.Err)
			for _, patch := range update.Patches {
				if active[i].applyPatch(patch); patch.Scope != nil {
					scopedCount++
				}
			}
			active[i].epoch = published.Epoch
			require.Equal(t, n.evaluateAlone(active[i].rule, steps).steps, active[i].steps, "%s at the watermark %d", active[i].rule.Text, published.Watermark)
		}
	}
	require.True(t, scopedCount > 100 || version < topology.ClusterVersion3, "only %d patches had a scope", scopedCount)
}

func describePatches(update Update) (texts []string) {
	for _, patch := range update.Patches {
		text := fmt.Sprintf("steps %d-%d:", (patch.Steps.Start-startTime)/pane, (patch.Steps.End()-startTime)/pane)
		if patch.Scope != nil {
			text += fmt.Sprint(" ", patch.Scope.Name, patch.Scope.Values)
		}
		if patch.Err != nil {
			texts = append(texts, fmt.Sprint(text, " ", patch.Err))
		} else {
			texts = append(texts, fmt.Sprintf("%s %d rows", text, patch.Rows.RowCount()))
		}
	}
	return texts
}

func TestLateSampleRevisesOnlyTheRowsAndStepsThatReadIt(t *testing.T) {
	expected := map[string][]string{
		`max_over_time(load[29s]) > 5`:        {"steps 4-5: instance[1] 1 rows", "steps 11-11: 0 rows"},
		`sum(max_over_time(load[29s])) > 5`:   {"steps 4-5: 1 rows", "steps 11-11: 0 rows"},
		`last_over_time(load[14s] offset 1m)`: {"steps 8-8: instance[1] 1 rows", "steps 11-11: 3 rows"},
		`load{instance!="1"}`:                 {"steps 11-11: 2 rows"},
		`other offset -30s`:                   {"steps 9-10: 0 rows", "steps 11-11: 0 rows"},
	}
	expressions := slices.Collect(maps.Keys(expected))
	n := startNode(t, "", expressions...)
	for step := range int64(12) {
		n.WriteHosts("load", 3, startTime+step*pane, 1)
	}
	n.Publish(startTime + 10*pane)
	held := n.Epoch()
	n.Write("load", "1", startTime+4*pane-1, 9)
	n.Publish(startTime + 11*pane)
	for i, rule := range n.alerts {
		request := Request{Rule: rule, Steps: matrix.Steps{Start: startTime, Interval: pane, Count: 12}, HeldCount: 11, HeldEpoch: held}
		require.Equal(t, expected[expressions[i]], describePatches(n.reader.ReadRows(t.Context(), n.GetPublished(), []Request{request})[0]), expressions[i])
	}
}

func TestTooManyRowsFailOnlyTheirRuleAndStep(t *testing.T) {
	n := startNode(t, "", `load > 1`, `load > 5`)
	for step, load := range []float64{0, 3, 0} {
		n.WriteHosts("load", 4, startTime+int64(step)*pane, load)
		n.Write("load", "high", startTime+int64(step)*pane, 9)
	}
	n.Publish(startTime + 2*pane)
	for _, mayBeLarge := range []bool{false, true} {
		requests := slices.Repeat([]Request{{Steps: matrix.Steps{Start: startTime, Interval: pane, Count: 3}, MaxRows: 2, MayBeLarge: mayBeLarge}}, 2)
		requests[0].Rule, requests[1].Rule = n.alerts[0], n.alerts[1]
		updates := n.reader.ReadRows(t.Context(), n.GetPublished(), requests)
		require.Equal(t, []string{"steps 0-0: 1 rows", "steps 1-1: the result has 5 rows, which exceeds its limit", "steps 2-2: 1 rows"}, describePatches(updates[0]))
		require.Equal(t, []string{"steps 0-2: 1 rows"}, describePatches(updates[1]))
	}
}

func TestUnavailablePartitionGivesNoPatch(t *testing.T) {
	n := startNode(t, "", `load > 1`)
	n.Publish(startTime)
	n.IsUnavailable.Store(true)
	update := n.reader.ReadRows(t.Context(), n.GetPublished(), []Request{{Rule: n.alerts[0], Steps: matrix.Steps{Start: startTime, Interval: pane, Count: 1}}})[0]
	require.True(t, ruleeval.IsTransient(update.Err), update.Err)
	require.Empty(t, update.Patches)
}

func TestLargeGroupsAreCorrectedWithoutAScanOfTheirSeries(t *testing.T) {
	const hostCount = 1200
	n := startNode(t, "", `sum by (zone) (sum_over_time(load[1m])) > 0`, `max(load) > 0`, `topk(2, load)`, `quantile_over_time_by(0.99, load[1m])`)
	random, followers := rand.New(rand.NewPCG(1, 2)), make([]*follower, len(n.alerts))
	for i, rule := range n.alerts {
		followers[i] = newFollower(rule)
	}
	writeSample := func(host int, timestamp int64, load float64) {
		n.Cluster.Append(labels.FromStrings("__name__", "load", "instance", fmt.Sprint(host), "zone", fmt.Sprint(host%2)), timestamp, load)
	}
	for step := range int64(16) {
		for host := range hostCount {
			writeSample(host, startTime+step*pane-5000, float64(host))
		}
		// The last host has the maximum, which a late sample may retract.
		writeSample(hostCount-1-random.IntN(2), startTime+random.Int64N(step+1)*pane-pane-step, 2*hostCount*random.Float64())
		if step == 6 {
			n.DeleteSeries(`{instance="1199"}`)
		}
		n.Publish(startTime + step*pane)
		for i, current := range followers {
			var meter work.Meter
			steps := matrix.Steps{Start: startTime, Interval: pane, Count: int(step + 1)}
			update := n.reader.ReadRows(work.WithMeter(t.Context(), &meter), n.GetPublished(), []Request{current.newRequest(steps)})[0]
			require.NoError(t, update.Err)
			for _, patch := range update.Patches {
				current.applyPatch(patch)
			}
			current.epoch = n.Epoch()
			require.Equal(t, n.evaluateAlone(current.rule, steps).steps, current.steps, "%s at step %d", current.rule.Text, step)
			if i == 0 && step >= 10 {
				require.Less(t, meter.GetCounts()[work.SeriesBound], int64(hostCount/8), "step %d", step)
			}
		}
	}
}

func TestRulesOfFewSeriesAreCorrectedWithoutASearchOfEachPartition(t *testing.T) {
	for _, expression := range []string{`avg by (zone) (avg_over_time(load{zone="0"}[1m])) > 1`, `max by (zone) (load{zone="0"}) > 1`, `load{zone="0"} > 1`} {
		n := startNodeWith(t, manyPartitions, "", expression)
		rule := n.alerts[0]
		current, searchCounts := newFollower(rule), []int64(nil)
		for step := range int64(8) {
			for host := range 8 {
				n.Cluster.Append(labels.FromStrings("__name__", "load", "instance", fmt.Sprint(host), "zone", "0"), startTime+step*pane-5000, 1)
			}
			n.Cluster.Append(labels.FromStrings("__name__", "load", "instance", "0", "zone", "0"), startTime+(step-1)*pane-1, float64(step))
			n.Publish(startTime + step*pane)
			var meter work.Meter
			steps := matrix.Steps{Start: startTime, Interval: pane, Count: int(step + 1)}
			update := n.reader.ReadRows(work.WithMeter(t.Context(), &meter), n.GetPublished(), []Request{current.newRequest(steps)})[0]
			require.NoError(t, update.Err)
			for _, patch := range update.Patches {
				current.applyPatch(patch)
			}
			current.epoch, searchCounts = n.Epoch(), append(searchCounts, meter.GetCounts()[work.IndexSearches])
			require.Equal(t, n.evaluateAlone(rule, steps).steps, current.steps, "%s at step %d", rule.Text, step)
		}
		require.Equal(t, slices.Repeat(searchCounts[:1], 4), searchCounts[4:], "%s: a correction must add no search to those of a step", expression)
	}
}

// The joins have enough rows for the graph to maintain them. Those by zone have a scope, and share their left operand.
func TestRevisionsOfLargeJoinsGiveTheRowsOfEachEpoch(t *testing.T) {
	const hostCount, join = 600, `(load * on (instance) group_left (rack) label_replace(info, "instance", "$1", "host", "(.+)"))`
	expressions := []string{`sum by (rack) ` + join, `max by (rack) ` + join + ` > 500`, `sum by (zone) ` + join + ` > 1 * count by (zone) (load)`, `sum by (zone) ` + join + ` > 300 * count by (zone) (load)`}
	for i := range expressions[2:] {
		expressions[2+i] = strings.Replace(expressions[2+i], "on (instance)", "on (zone, instance)", 1)
	}
	n, random := startNode(t, "", expressions...), rand.New(rand.NewPCG(1, 2))
	n.SetOwners(1) // The graph has memory only beside owners.
	var followers []*follower
	for _, rule := range n.alerts {
		followers = append(followers, newFollower(rule))
	}
	// loads holds the samples of each host by time.
	loads := make([]map[int64]float64, hostCount)
	writeLoad := func(host int, timestamp int64) {
		if loads[host] == nil {
			loads[host] = map[int64]float64{}
		}
		loads[host][timestamp] = float64(random.IntN(600))
		n.Cluster.Append(labels.FromStrings("__name__", "load", "instance", fmt.Sprint(host), "zone", fmt.Sprint(host%3)), timestamp, loads[host][timestamp])
	}
	for step := range int64(12) {
		for host := range hostCount {
			writeLoad(host, startTime+step*pane-5000)
			n.Cluster.Append(labels.FromStrings("__name__", "info", "host", fmt.Sprint(host), "zone", fmt.Sprint(host%3), "rack", fmt.Sprint(host%2)), startTime+step*pane, 1)
		}
		writeLoad(random.IntN(hostCount), startTime+random.Int64N(step+1)*pane-step-1)
		n.Publish(startTime + step*pane)
		steps, requests := matrix.Steps{Start: startTime, Interval: pane, Count: int(step + 1)}, []Request(nil)
		for _, current := range followers {
			requests = append(requests, current.newRequest(steps))
		}
		for i, update := range n.reader.ReadRows(t.Context(), n.GetPublished(), requests) {
			require.NoError(t, update.Err)
			for _, patch := range update.Patches {
				followers[i].applyPatch(patch)
			}
			followers[i].epoch = n.Epoch()
			require.Equal(t, n.evaluateAlone(followers[i].rule, steps).steps, followers[i].steps, "%s at step %d", expressions[i], step)
		}
		for time, rows := range followers[0].steps {
			sum := 0.0
			for host := 0; host < hostCount; host += 2 {
				sum += loads[host][slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(loads[host])), func(other int64) bool { return other > time }))]
			}
			require.Equal(t, fmt.Sprint(sum, " <nil>"), rows[labels.FromStrings("rack", "0")], "at %d, after step %d", time, step)
		}
	}
	require.Positive(t, n.Queries.GetGraphSize().Bytes)
}
