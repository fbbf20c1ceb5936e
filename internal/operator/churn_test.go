package operator_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/work"
)

// podExporter is one instance with the series of many pods, as kube-state-metrics is.
type podExporter struct {
	random  *rand.Rand
	pods    []int
	nextPod int
}

func newPodExporter(random *rand.Rand, podCount int) *podExporter {
	return &podExporter{random, random.Perm(podCount), podCount}
}

// appendPod writes the series of a pod. The one of the metric limit begins a scrape after the others.
func (f *fixture) appendPod(pod int, timestamp int64, value float64, isNew bool) {
	for _, series := range [][2]string{{"usage", "a"}, {"usage", "b"}, {"limit", "a"}} {
		if !isNew || series[0] != "limit" {
			f.Append(newLabels(series[0], "instance", "state", "namespace", fmt.Sprint(pod%7), "pod", fmt.Sprint(pod), "container", series[1]), timestamp, value)
		}
	}
}

// appendScrape replaces one pod in 50, and closes the pane.
func (e *podExporter) appendScrape(f *fixture, timestamp int64) {
	for index, pod := range e.pods {
		isReplaced := e.random.IntN(50) == 0
		if isReplaced {
			f.appendPod(pod, timestamp, matrix.Absent, false)
			e.pods[index], e.nextPod = e.nextPod, e.nextPod+1
		}
		f.appendPod(e.pods[index], timestamp, float64((timestamp-start)/pane*int64(index+1)), isReplaced)
	}
	f.Publish(timestamp)
	if (timestamp-start)%(2*minute) == 0 {
		f.Checkpoint()
	}
}

var podSummaries = []compiler.Summary{
	{Local: "rate(usage[1m])", Merge: cell.Sum, Grouping: []string{"namespace", "pod"}},
	{Local: "usage / limit", Merge: cell.Count, Grouping: []string{"pod"}},
	{Local: "usage * on (instance, pod) group_left () limit", Merge: cell.Sum, Grouping: []string{"namespace"}},
	{Local: "sum without (container) (usage) unless ignoring (container) limit", Merge: cell.Rows},
	{Local: `max without (container) (label_replace(usage, "container", "$1", "namespace", "(.*)") and on (instance, pod) limit > bool 0)`, Merge: cell.Max},
	{Local: `count by (instance, namespace) (label_replace(limit, "name", "$1", "pod", "(.*)"))`, Merge: cell.Rows},
}

func TestWorkAndCacheFollowTheLiveSeries(t *testing.T) {
	longtest.Skip(t)
	const podCount, paneCount = 600, 200
	f, exporter := newFixture(t, 1, operator.Config{}), newPodExporter(rand.New(rand.NewPCG(1, 1)), podCount)
	summaries := podSummaries[:4]
	var boundCounts []int64
	var cacheBytes []int64
	for index := range int64(paneCount) {
		exporter.appendScrape(f, start+index*pane)
		var total work.Counts
		for i, result := range f.evaluateAt(newRequests(summaries, operator.Request{Steps: f.listLastPanes(1), Recurring: true}), f.Epoch()) {
			require.NoError(t, result.Err)
			total.Add(result.Work)
			if index%16 == 15 {
				requireEqualResults(t, summaries[i], f.rebuild(operator.Request{Summary: summaries[i], Steps: f.listLastPanes(1)}), result)
			}
		}
		_, bytes := f.evaluator.SweepCache(0)
		boundCounts, cacheBytes = append(boundCounts, total[work.SeriesBound]), append(cacheBytes, bytes)
	}
	var laterCount int64
	for _, count := range boundCounts[1:] {
		laterCount += count
	}
	// Each pane replaces 2% of the series, and all panes together four times their number.
	require.Less(t, laterCount/paneCount, boundCounts[0]/4)
	require.Less(t, cacheBytes[paneCount-1], 4*cacheBytes[0])
}

// An instance that exceeds a shard is split by the labels that its operators match on.
func TestLargeInstanceEqualsPrometheus(t *testing.T) {
	f, exporter := newFixture(t, 1, operator.Config{}), newPodExporter(rand.New(rand.NewPCG(2, 1)), 800)
	for index := range int64(12) {
		exporter.appendScrape(f, start+index*pane)
		for _, summary := range podSummaries {
			f.requirePrometheusRows(operator.Request{Summary: compiler.Summary{Local: summary.Local, Merge: cell.Rows}, Steps: f.listLastPanes(1), Recurring: index%4 > 0})
		}
	}
	previous, steps := f.Epoch(), f.listLastPanes(12)
	f.appendPod(exporter.pods[3], start+5*pane+1, 1e6, false)
	f.appendPod(exporter.pods[4], start+10*pane+1, 1e6, true)
	f.appendPod(exporter.nextPod, start+2*pane, 5, false)
	f.Publish(previous.Watermark)
	for _, summary := range podSummaries[:4] {
		held := []operator.Request{{Summary: summary, Steps: steps}}
		correction := f.evaluateAt([]operator.Request{{Summary: summary, CorrectionSteps: steps}}, f.Epoch(), previous)[0]
		require.NoError(t, correction.Err)
		require.Less(t, correction.CorrectionWork[work.SeriesScanned], int64(20), "only the series of three pods are read")
		requireCorrection(t, summary, f.evaluateAt(held, previous)[0].Table, f.evaluateAt(held, f.Epoch())[0].Table, correction)
	}
}

func TestNewSelectorReadsNoLabelsOfBoundSeries(t *testing.T) {
	const podCount = 3000
	f, exporter := newFixture(t, 1, operator.Config{}), newPodExporter(rand.New(rand.NewPCG(3, 1)), podCount)
	summaries := []compiler.Summary{{Local: "usage", Merge: cell.Sum}}
	for index, matchers := range []string{"", `{namespace="3",pod=~"1.*"}`, `{pod!="7",missing=""}`, `{pod="none"}`, `{pod!=""}`} {
		exporter.appendScrape(f, start+int64(index)*pane)
		added := compiler.Summary{Local: "usage" + matchers, Merge: cell.Count}
		summaries = append(summaries, added)
		results := f.evaluateAt(newRequests(summaries, operator.Request{Steps: f.listLastPanes(1), Recurring: true}), f.Epoch())
		var total work.Counts
		for i, result := range results {
			requireEqualResults(t, summaries[i], f.rebuild(operator.Request{Summary: summaries[i], Steps: f.listLastPanes(1)}), result)
			total.Add(result.Work)
		}
		require.Less(t, total[work.SeriesBound], int64(podCount/2), matchers)
	}
}

func TestSummaryStaysInTheFamilyOfOneWithWiderPanes(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	f.appendHosts(start, 0, 10)
	narrow := newRecurringRequest(`m{zone="1"}`, start)
	f.evaluateAt([]operator.Request{narrow, newRecurringRequest("m", start)}, f.Epoch())
	require.Equal(t, []float64{5}, f.evaluateValues(narrow))
	familyCount, _ := f.evaluator.SweepCache(0)
	require.Equal(t, 1, familyCount)
}

func TestProjectedRowsKeepTheirIdentity(t *testing.T) {
	f := newFixture(t, 1, operator.Config{})
	f.appendPod(1, start, 5, false)
	f.appendPod(8, start, 5, false)
	f.Publish(start)
	request := operator.Request{Summary: compiler.Summary{Local: "usage", Merge: cell.Rows, Grouping: []string{"__name__", "pod"}}, Steps: f.listLastPanes(1)}
	result, err := finalizeResult(f.evaluate(request))
	require.NoError(t, err)
	podsByHash := map[string][]string{}
	for _, set := range result.Matrix.Labels {
		hash := set.Get(compiler.RestLabel)
		require.Equal(t, newLabels("usage", compiler.RestLabel, hash, "pod", set.Get("pod")), set)
		podsByHash[hash] = append(podsByHash[hash], set.Get("pod"))
	}
	require.Equal(t, [][]string{{"1", "8"}, {"1", "8"}}, slices.Collect(maps.Values(podsByHash)))
	request.Groups = result.Matrix.Labels[:1]
	require.Equal(t, []float64{5}, f.evaluateValues(request))
}
