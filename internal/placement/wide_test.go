package placement

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/summary"
)

// getHistogramSize describes a histogram of 8.64 million series. A cluster
// determines its region and environment, and a zone its region.
func getHistogramSize(of compiler.Summary) (seriesCount, groupCount int) {
	hasLabel := func(name string) bool { return slices.Contains(of.Grouping, name) }
	seriesCount, groupCount = 8_640_000, 1
	for name, valueCount := range map[string]int{"le": 12, "handler": 10, "service": 300, "zone": 3, "cluster": 10} {
		if hasLabel(name) {
			groupCount *= valueCount
		}
	}
	if hasLabel("region") || hasLabel("zone") || hasLabel("cluster") {
		groupCount *= 4
	}
	if strings.Contains(of.Local, "service=") {
		seriesCount /= 300
	}
	return seriesCount, groupCount
}

var histogramWindows = []string{"1m", "2m", "5m", "15m"}

func newHistogramSimulation(t *testing.T) *simulation {
	s := newSimulation(t, ModeAuto, 3, 4<<30)
	s.sizeFunction = getHistogramSize
	for i := range 160 {
		window := histogramWindows[s.random.IntN(len(histogramWindows))]
		if i%8 > 0 {
			s.addPanel(`sum by (le, %s) (rate(h{service="s%d"}[%s]))`, []string{"", "handler"}[s.random.IntN(2)], s.random.IntN(300), window)
			continue
		}
		filter := []string{"", `{env="production"}`}[s.random.IntN(2)]
		s.addPanel(`sum by (le, %s) (rate(h%s[%s]))`, []string{"region", "zone", "cluster"}[s.random.IntN(3)], filter, window)
	}
	return s
}

// runColdStart plans and probes several times before the first warm-up ends.
func (s *simulation) runColdStart() {
	s.reportPanels()
	for range 5 {
		s.plan = s.planner.makePlan(s.cluster, 1, s.now)
		s.answerProbes()
	}
}

func (s *simulation) listUnfiltered() []string {
	return slices.DeleteFunc(s.listPlan(), func(text string) bool { return strings.Contains(text, "service=") })
}

func TestLargeMetricGetsFewWideSummaries(t *testing.T) {
	s := newHistogramSimulation(t)
	s.runColdStart()
	s.run(10)
	before := s.listUnfiltered()
	t.Log(len(s.plan), strings.Join(before, "\n"))
	require.LessOrEqual(t, len(before), 2*len(histogramWindows))

	for _, window := range histogramWindows {
		for _, grouping := range []string{"region", "zone", "cluster"} {
			require.GreaterOrEqual(t, s.findSource(*s.addPanel(`sum by (le, %s) (rate(h{env="staging"}[%s]))`, grouping, window)), 0)
		}
	}
	s.run(10)
	require.Equal(t, before, s.listUnfiltered())
}

func TestRestartedPlannerPricesAndKeepsQueuedSummaries(t *testing.T) {
	s := newHistogramSimulation(t)
	s.runColdStart()
	s.run(10)
	before := s.listUnfiltered()
	sizes, err := decodeSizes(encodeSizes(s.planner.collectSizes()))
	require.NoError(t, err)
	require.False(t, hasNewSizes(s.planner.collectSizes(), sizes))
	s.planner = newPlanner(ModeAuto, "instance", s.planner.defaultResources, s.plan, s.now)
	s.planner.restoreSizes(sizes)
	for _, placement := range s.plan {
		queued := entryReport{key: getPlacementKey(placement), state: summary.StateQueued}
		s.planner.addReport(report{node: placement.Owners[0], resources: s.planner.defaultResources, entries: []entryReport{queued}}, s.now)
	}
	s.now, s.isOverloaded = s.now.Add(2*takeoverTime), true
	s.reportPanels()
	s.plan = s.planner.makePlan(s.cluster, 1, s.now)
	require.True(t, s.planner.last.hasBacklog)
	require.Equal(t, before, s.listUnfiltered())
}

func TestIdleWideSummaryStaysUntilItHasCostAWarmUp(t *testing.T) {
	s := newHistogramSimulation(t)
	s.runColdStart()
	s.run(4)
	before := s.listUnfiltered()
	s.panels = nil
	s.run(8)
	require.Equal(t, before, s.listPlan())
	s.run(80)
	require.Empty(t, s.plan)
}

func TestWiderGroupingDoesNotReplaceAnExpensiveWarmSummary(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 4<<30)
	s.sizeFunction = getHistogramSize
	s.addPanel(`sum by (le, zone) (rate(h[5m]))`)
	s.run(4)
	before := s.listPlan()
	s.addPanel(`sum by (le, zone) (rate(h[1m]))`)
	s.addPanel(`sum by (le, cluster) (rate(h[1m]))`)
	s.runColdStart()
	s.run(10)
	require.Equal(t, []string{"sum by (cluster, le, zone) (rate(h[1m])) 248x15s", before[0]}, s.listPlan())
}

func TestEmptySummaryDoesNotCalibrateBytes(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.sizeFunction = func(of compiler.Summary) (seriesCount, groupCount int) {
		if strings.Contains(of.Local, "==") {
			return 100_000, 0
		}
		return 100_000, 50
	}
	s.addPanel(`m == 0`)
	s.run(3)
	require.Len(t, s.plan, 1)
	v := s.planner.lattice.getVertex(compileSummary(t, `m`), s.now)
	groups := size{seriesCount: 100_000, groupCount: 50}
	require.InEpsilon(t, 50*(200+20*248), s.planner.last.predictPrice(v, groups, grid{15_000, 248}, nil).bytes, 0.7)
}
