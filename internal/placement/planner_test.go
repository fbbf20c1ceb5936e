package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

const serviceCount = 100

// simulation drives a planner with the reports that a cluster would send.
type simulation struct {
	testing.TB
	planner *planner
	cluster *topology.Map
	now     time.Time
	random  *rand.Rand
	// hostCount scales every summary that does not pin a host.
	hostCount int
	// isOverloaded makes every rebuild time out.
	isOverloaded bool
	panels       []summary.Usage
	// sizeFunction replaces the default fleet of getSize.
	sizeFunction func(compiler.Summary) (seriesCount, groupCount int)
	plan         []summary.Placement
	// reports holds the cumulative counters of each placement.
	reports map[entryKey]entryReport
}

func newSimulation(t testing.TB, mode Mode, nodeCount int, budget int64) *simulation {
	now := time.Unix(1_800_000_000, 0)
	return &simulation{
		TB: t, planner: newPlanner(mode, "instance", resources{budget, 8}, nil, now), cluster: topology.NewStaticMap(make([]string, nodeCount), 4, 1),
		now: now, random: rand.New(rand.NewPCG(1, 2)), hostCount: 10_000, reports: map[entryKey]entryReport{},
	}
}

func compileSummary(t testing.TB, query string) compiler.Summary {
	plan, err := compiler.Compile(query, compiler.Options{})
	require.NoError(t, err)
	return plan.ListSummaries()[0]
}

// addPanel adds a panel of one hour, and returns its usage for changes.
func (s *simulation) addPanel(format string, arguments ...any) *summary.Usage {
	usage := assumedUsage
	usage.Summary = compileSummary(s, fmt.Sprintf(format, arguments...))
	s.panels = append(s.panels, usage)
	return &s.panels[len(s.panels)-1]
}

// getSize describes a fleet with 10 series of each metric per host.
func (s *simulation) getSize(of compiler.Summary) (seriesCount, groupCount int) {
	if s.sizeFunction != nil {
		return s.sizeFunction(of)
	}
	hostCount, services := s.hostCount, serviceCount
	if strings.Contains(of.Local, "instance=") {
		hostCount, services = 1, 1
	} else if strings.Contains(of.Local, "service=") {
		hostCount, services = hostCount/serviceCount, 1
	}
	if of.Merge == compiler.MergeRows {
		return 10 * hostCount, 10 * hostCount
	}
	groupCount = 1
	for _, name := range of.Grouping {
		groupCount *= map[string]int{"instance": hostCount, "service": services, "code": 5, "handler": 2, "zone": 12}[name]
	}
	return 10 * hostCount, groupCount
}

// addNoise returns seconds, changed by up to 30%.
func (s *simulation) addNoise(seconds float64) time.Duration {
	return time.Duration(seconds * (0.7 + 0.6*s.random.Float64()) * 1e9)
}

func (s *simulation) findSource(usage summary.Usage) int {
	metric := usage.Summary.MetricNames()[0]
	return slices.IndexFunc(s.plan, func(placement summary.Placement) bool {
		if !strings.Contains(placement.Summary.Local, metric) {
			return false
		}
		derivation, ok := compiler.Derive(usage.Summary, placement.Summary)
		history := usage.MaxAge + int64(max(derivation.Panes, 1))*placement.PaneWidth
		return ok && usage.PaneWidth%placement.PaneWidth == 0 && placement.PaneWidth*int64(placement.RetainedPanes) >= history
	})
}

// reportPanels refreshes every panel once.
func (s *simulation) reportPanels() {
	for _, usage := range s.panels {
		if !s.isOverloaded && s.findSource(usage) < 0 {
			usage.SeriesCount, usage.GroupCount = s.getSize(usage.Summary)
			usage.RebuildCount, usage.RebuiltSteps = 1, usage.StepCount
			usage.RebuildCPU = s.addNoise(100e-6 + float64(usage.SeriesCount)*(1e-6+20e-9*float64(usage.StepCount)))
			usage.RebuildLatency = usage.RebuildCPU / 4
		}
		s.planner.addUsage(usage, s.now)
	}
}

func (s *simulation) reportOwners() {
	for _, placement := range s.plan {
		key := getPlacementKey(placement)
		r := s.reports[key]
		r.key, r.state = key, summary.StateWarm
		r.seriesCount, r.groupCount = s.getSize(placement.Summary)
		r.bytes = int64(r.groupCount) * int64(200+20*placement.RetainedPanes)
		if s.now.UnixMilli()%placement.PaneWidth == 0 {
			r.paneCount, r.upkeepCPU = r.paneCount+1, r.upkeepCPU+s.addNoise(200e-6+150e-9*float64(r.seriesCount))/time.Duration(len(placement.Owners))
		}
		s.reports[key] = r
		for _, owner := range placement.Owners {
			s.planner.addReport(report{node: owner, resources: s.planner.defaultResources, entries: []entryReport{r}}, s.now)
		}
	}
}

func (s *simulation) answerProbes() {
	for batch := s.planner.listProbes(s.now); len(batch) > 0; batch = s.planner.listProbes(s.now) {
		for _, probed := range batch {
			seriesCount, groupCount := s.getSize(probed)
			s.planner.addProbe(probed, summary.Measurement{SeriesCount: seriesCount, GroupCount: groupCount}, s.now)
		}
	}
}

// run simulates refreshes of 15 s, and checks every plan against the budgets.
func (s *simulation) run(refreshCount int) {
	for range refreshCount {
		s.now = s.now.Add(assumedInterval)
		s.reportPanels()
		s.reportOwners()
		s.plan = s.planner.makePlan(s.cluster, 1, s.now)
		for _, node := range s.planner.last.nodes {
			require.LessOrEqual(s, node.bytes, node.budget)
		}
		s.answerProbes()
	}
}

func (s *simulation) listPlan() (texts []string) {
	for _, placement := range s.plan {
		texts = append(texts, fmt.Sprintf("%s %dx%ds", placement.Summary, placement.RetainedPanes, placement.PaneWidth/1000))
	}
	return slices.Sorted(slices.Values(texts))
}

// countByOwner counts the summaries of which each node is the first owner.
func (s *simulation) countByOwner() map[topology.NodeID]int {
	counts := map[topology.NodeID]int{}
	for _, placement := range s.plan {
		counts[placement.Owners[0]]++
	}
	return counts
}

// addMix adds host, service and fleet panels over metricCount metrics.
func (s *simulation) addMix(metricCount, panelCount int) {
	for i := range panelCount {
		metric, window := s.random.IntN(metricCount), []string{"1m", "5m", "5m", "30m"}[s.random.IntN(4)]
		switch grouping := []string{"", "code", "handler", "zone"}[s.random.IntN(4)]; i % 5 {
		case 0, 1:
			s.addPanel(`rate(m%d{instance="h%d"}[%s])`, metric, i/20, window)
		case 2, 3:
			s.addPanel(`sum by (%s) (rate(m%d{service="s%d"}[%s]))`, grouping, metric, s.random.IntN(serviceCount), window)
		default:
			s.addPanel(`sum by (%s) (rate(m%d[%s]))`, grouping, metric, window)
		}
	}
}

func TestExpensivePanelIsMaintainedAfterOneRequestAndHostPanelIsNot(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addPanel(`sum by (zone) (rate(m[5m]))`)
	s.addPanel(`rate(m{instance="h1"}[5m])`)
	s.run(1)
	require.Equal(t, []string{"sum by (zone) (rate(m[5m])) 248x15s"}, s.listPlan())
	s.run(20)
	require.Len(t, s.plan, 1)

	s.panels = nil
	s.run(4)
	require.Empty(t, s.plan)
}

func TestGridFollowsTheReads(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	coarse := s.addPanel(`sum(rate(coarse[5m]))`)
	coarse.PaneWidth, coarse.MaxAge = 120_000, 240*120_000
	rule := s.addPanel(`sum(rate(rule[5m]))`)
	rule.StepCount, rule.MaxAge, rule.Recurring = 1, 0, true
	instant := s.addPanel(`sum(rate(instant[5m]))`)
	instant.StepCount, instant.MaxAge = 1, 0
	s.addPanel(`sum(rate(unaligned[5m]))`).PaneWidth = 1000
	s.run(3)
	require.Equal(t, []string{"sum(rate(coarse[5m])) 248x120s", "sum(rate(instant[5m])) 4x15s"}, s.listPlan())
}

func TestOneGridCoversSimilarStepsFromTheStart(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addPanel(`sum(rate(m[5m]))`)
	coarse := s.addPanel(`sum(rate(m[5m]))`)
	coarse.PaneWidth, coarse.MaxAge = 30_000, 240*30_000
	s.run(1)
	require.Equal(t, []string{"sum(rate(m[5m])) 496x15s"}, s.listPlan())
}

func TestRuleReadsASummaryThatAPanelJustifies(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	rule := s.addPanel(`sum(rate(m[5m]))`)
	rule.StepCount, rule.MaxAge, rule.Recurring = 1, 0, true
	catchUp := s.addPanel(`sum(rate(m[5m]))`)
	catchUp.StepCount, catchUp.MaxAge, catchUp.Recurring = 7, 6*topology.PaneWidth, true
	s.run(2)
	require.Empty(t, s.plan)
	s.addPanel(`sum by (zone) (rate(m[5m]))`)
	s.run(1)
	decision := s.planner.explain([]compiler.Summary{s.panels[0].Summary}, s.now)[0]
	require.True(t, decision.IsRule && decision.IsMaintained)
	require.Equal(t, "sum by (zone) (rate(m[5m]))", decision.Options[0].Summary)

	s.panels = s.panels[:2]
	s.run(4)
	require.Empty(t, s.plan)
}

func TestReadOfThePastMustRepeatFirst(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addPanel(`sum(rate(m[5m]))`).MaxAge = 3 * time.Hour.Milliseconds()
	s.run(1)
	require.Empty(t, s.plan)
	s.run(1)
	require.Len(t, s.plan, 1)
}

func TestSharing(t *testing.T) {
	for name, test := range map[string]struct {
		format    string
		arguments []any
		expected  []string
	}{
		"few services stay unlifted": {`sum(rate(m{service="%v"}[5m]))`, []any{"a", "b"},
			[]string{`sum(rate(m{service="a"}[5m])) 248x15s`, `sum(rate(m{service="b"}[5m])) 248x15s`}},
		"roll-ups":          {`sum by (%v) (rate(m[5m]))`, []any{"", "code", "zone"}, []string{"sum by (code, zone) (rate(m[5m])) 248x15s"}},
		"panes serve all":   {`max(max_over_time(m[%v]))`, []any{"1m", "5m", "10m"}, []string{"max(max_over_time(m[15s])) 288x15s"}},
		"sketches of panes": {`quantile_over_time_by(0.5, m[%v], "zone")`, []any{"30m"}, []string{"sketch by (zone) (m[15s]) 368x15s"}},
		"loosest threshold": {`sum by (instance) (rate(m[5m])) > %v`, []any{3, 1, 2}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(t, ModeAuto, 3, 1<<30)
			for _, argument := range test.arguments {
				if usage := s.addPanel(test.format, argument); test.expected == nil {
					usage.StepCount, usage.MaxAge = 1, 0
				}
			}
			s.run(10)
			if test.expected == nil {
				require.Len(t, s.plan, 1)
				return
			}
			require.Equal(t, test.expected, s.listPlan())
		})
	}
}

func TestManyServicesShareOneLiftedSummary(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addServicePanels()
	s.run(5)
	require.Equal(t, []string{"sum by (service) (rate(m[5m])) 248x15s"}, s.listPlan())

	decision := s.planner.explain([]compiler.Summary{s.panels[7].Summary}, s.now)[0]
	require.True(t, decision.IsMaintained)
	require.Equal(t, serviceCount, decision.Options[0].ReaderCount)
	require.Equal(t, int64(serviceCount*(200+20*248)), decision.Options[0].Measured.Bytes)
	require.InEpsilon(t, decision.Options[0].Measured.Bytes, decision.Options[0].Predicted.Bytes, 0.25)
}

func TestOneProbeSizesAllNeedsWhoseRebuildsTimeOut(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.isOverloaded = true
	s.addServicePanels()
	s.reportPanels()
	require.Empty(t, s.planner.makePlan(s.cluster, 1, s.now))
	lifted := s.planner.listProbes(s.now)[0]
	s.planner.addProbe(lifted, summary.Measurement{SeriesCount: 100_000, GroupCount: serviceCount}, s.now)
	s.now = s.now.Add(2 * burstTime)
	s.plan = s.planner.makePlan(s.cluster, 1, s.now)
	require.Equal(t, []string{"sum by (service) (rate(m[5m])) 248x15s"}, s.listPlan())
}

func TestBacklogKeepsStartedWarmUps(t *testing.T) {
	s := newSimulation(t, ModeAuto, 1, 1<<30)
	s.addServicePanels()
	// Too few new demands at a time for a discovery.
	for _, usage := range s.panels {
		s.panels = []summary.Usage{usage}
		s.now = s.now.Add(burstTime / 10)
		s.reportPanels()
	}
	s.plan = s.planner.makePlan(s.cluster, 1, s.now)
	s.answerProbes()
	require.Len(t, s.plan, serviceCount)
	started := s.plan[0]
	s.planner.addReport(report{node: 1, resources: s.planner.defaultResources, entries: []entryReport{{key: getPlacementKey(started), state: summary.StateWarming}}}, s.now)
	s.plan = s.planner.makePlan(s.cluster, 1, s.now)
	require.Equal(t, []string{"sum by (service) (rate(m[5m])) 248x15s", started.Summary.String() + " 248x15s"}, s.listPlan())
}

func TestSteadyWorkloadIsStableAndNearTheBound(t *testing.T) {
	for _, budget := range []int64{400 << 10, 1 << 30} {
		s := newSimulation(t, ModeAuto, 3, budget)
		s.addMix(6, 300)
		s.run(40)
		flipCount := s.planner.flipCount
		s.run(60)
		status := s.planner.last.getStatus(s.planner.last.compare(true), 0)
		t.Logf("budget %d: %d summaries, %d flips, %.1f%% over the bound",
			budget, len(s.plan), status.FlipCount-flipCount, 100*(status.Plan.Cost/status.LowerBound-1))
		require.LessOrEqual(t, status.FlipCount-flipCount, len(s.plan)/100)
		require.Less(t, status.Plan.Cost, 1.1*status.LowerBound)
		require.Less(t, status.Plan.Cost, status.RebuildAll.Cost/5)
		for _, point := range status.Curve {
			require.LessOrEqual(t, point.Auto.Cost, point.MostFrequent.Cost)
			require.LessOrEqual(t, point.Auto.Bytes, point.Budget)
		}
	}
}

func TestFixedModes(t *testing.T) {
	s := newSimulation(t, ModeMaintainAll, 3, 1<<30)
	s.addPanel(`rate(m{instance="h1"}[5m])`)
	s.addPanel(`sum(rate(m[5m]))`)
	s.addPanel(`sum by (zone) (rate(m[5m]))`)
	s.run(2)
	require.Len(t, s.plan, 3)
	s.planner.mode = ModeRebuildAll
	s.run(1)
	require.Empty(t, s.plan)
}

func TestOwnersFollowMetricsAndSurviveADeath(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	for i := range 12 {
		s.addPanel(`sum by (zone) (rate(m%d[%dm]))`, i%6, i+1)
	}
	s.run(3)
	require.Equal(t, map[topology.NodeID]int{1: 4, 2: 4, 3: 4}, s.countByOwner())
	before := s.plan
	s.cluster.Nodes[3] = topology.Node{ID: 3}
	s.run(1)
	for _, placement := range before {
		survivors := slices.DeleteFunc(slices.Clone(placement.Owners), func(id topology.NodeID) bool { return id == 3 })
		require.Len(t, placement.Owners, 2)
		require.Equal(t, survivors, s.planner.entries[getPlacementKey(placement)].owners, "no warm-up starts")
	}
	s.run(5)
	for _, placement := range s.plan {
		require.ElementsMatch(t, []topology.NodeID{1, 2}, placement.Owners)
	}
}

func TestSmallSummariesMoveForALargeOne(t *testing.T) {
	s := newSimulation(t, ModeAuto, 2, 700<<10)
	for i := range 8 {
		s.addPanel(`sum by (zone) (rate(m%d[5m]))`, i)
	}
	s.run(3)
	s.addPanel(`sum by (service) (rate(large[5m]))`)
	s.run(3)
	require.Len(t, s.plan, 9)
}

func TestReturningNodeGetsMetricsBack(t *testing.T) {
	s := newSimulation(t, ModeAuto, 2, 1<<30)
	s.cluster.Nodes[2] = topology.Node{ID: 2}
	for i := range 8 {
		s.addPanel(`sum by (service, zone) (rate(m%d[5m]))`, i)
	}
	s.run(2)
	s.cluster.Nodes[2] = topology.Node{ID: 2, Alive: true}
	s.run(20)
	require.GreaterOrEqual(t, s.countByOwner()[2], 2)
}

func TestOwnersAreBoundedAndExpensiveSummariesGetASecond(t *testing.T) {
	s := newSimulation(t, ModeAuto, 1000, 1<<30)
	s.hostCount = 100_000
	for i := range 100 {
		s.addPanel(`sum(rate(m%d[5m]))`, i)
	}
	s.run(8)
	counts := s.countByOwner()
	require.Len(t, counts, maxOwnerNodes)
	require.Zero(t, counts[1], "the coordinator owns nothing")
	for _, placement := range s.plan {
		require.Len(t, placement.Owners, 2)
	}
}

func TestSecondOwnersTakeABoundedShareOfMemory(t *testing.T) {
	s := newHotMetricSimulation(t, 3)
	s.run(8)
	var firstBytes, secondBytes int64
	for _, e := range s.planner.entries {
		firstBytes, secondBytes = firstBytes+e.bytes, secondBytes+e.bytes*int64(len(e.owners)-1)
		if e.bytes < 10<<20 {
			require.Len(t, e.owners, 2, e.summary.String())
		}
	}
	require.InDelta(t, secondOwnerShare, float64(secondBytes)/float64(firstBytes), 0.12)
}

func TestNewCoordinatorKeepsThePlan(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addMix(4, 200)
	s.run(20)
	before := s.plan
	s.planner = newPlanner(ModeAuto, "instance", s.planner.defaultResources, before, s.now)
	require.ElementsMatch(t, before, s.planner.makePlan(s.cluster, 2, s.now), "before any report")
	s.run(20)
	change := subtractPlans(s.plan, before)
	require.LessOrEqual(t, len(change.placements)+len(change.removed), len(before)/10)
}

func TestGrownAndDemotedSummariesLeaveThePlan(t *testing.T) {
	s := newSimulation(t, ModeAuto, 1, 60<<20)
	s.addPanel(`sum by (instance) (rate(m[5m]))`)
	s.run(3)
	require.Len(t, s.plan, 1)
	s.hostCount *= 2
	s.run(1)
	require.Empty(t, s.plan)
	require.Contains(t, s.planner.explain([]compiler.Summary{s.panels[0].Summary}, s.now)[0].Reason, "a summary needs 103200000 bytes")

	s = newSimulation(t, ModeAuto, 1, 60<<20)
	need := s.addPanel(`sum(rate(m[5m]))`).Summary
	s.run(1)
	demoted := entryReport{key: getPlacementKey(s.plan[0]), state: summary.StateDemoted, demotionReason: "evaluation failed"}
	s.planner.addReport(report{node: 1, resources: s.planner.defaultResources, entries: []entryReport{demoted}}, s.now)
	s.run(1)
	require.Empty(t, s.plan)
	require.Equal(t, "its owner dropped it, and it is barred for 5s: evaluation failed", s.planner.explain([]compiler.Summary{need}, s.now)[0].Reason)
	s.run(1)
	require.Len(t, s.plan, 1)
}

func TestPlannerForgetsOldQueries(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addMix(3, 50)
	s.run(2)
	s.panels = nil
	s.run(250)
	require.Empty(t, s.planner.demands)
	require.Empty(t, s.planner.lattice.vertices)
	require.Empty(t, s.planner.lattice.neighborhoods)
	require.Empty(t, s.planner.probes)
}

// BenchmarkMakePlan50000 covers pricing, solving and choosing owners.
func BenchmarkMakePlan50000(b *testing.B) {
	for _, budget := range []int64{30 << 20, 8 << 30} {
		b.Run(fmt.Sprintf("%dMiB", budget>>20), func(b *testing.B) {
			s := newSimulation(b, ModeAuto, 3, budget)
			s.addMix(300, 65_000)
			s.reportPanels()
			s.planner.makePlan(s.cluster, 1, s.now)
			for v := range s.planner.last.offers {
				v.size.seriesCount, v.size.groupCount = s.getSize(v.summary)
				v.size.measuredAt = s.now
			}
			for b.Loop() {
				s.planner.makePlan(s.cluster, 1, s.now)
			}
			b.ReportMetric(float64(len(s.planner.last.demands)), "demands")
			b.ReportMetric(float64(len(s.planner.last.candidates)), "candidates")
		})
	}
}
