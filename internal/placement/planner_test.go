package placement

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/operator"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// testFleet is a metric of 4 million series, in 100 services, 4 zones and 5 status codes.
type testFleet struct{ Summaries }

const testSeriesCount, testHostCount = 4_000_000, 40_000

func (testFleet) SampleSeries(_ context.Context, _ topology.Epoch, selection summary.Selection) (summary.SeriesSample, error) {
	sample, random := summary.SeriesSample{TotalCount: testSeriesCount}, rand.New(rand.NewPCG(1, 1))
	for range selection.Limit {
		host := random.IntN(testHostCount)
		sample.Series = append(sample.Series, labels.FromStrings("__name__", "requests", "code", strconv.Itoa(random.IntN(5)),
			"instance", strconv.Itoa(host), "service", strconv.Itoa(host%100), "zone", strconv.Itoa(host/100%4)))
	}
	return sample, nil
}

// testPlanner plans for simulated reads, on a simulated clock.
type testPlanner struct {
	*testing.T
	*estimator
	demands  *demandSet
	now      time.Time
	statuses []summary.Status
}

func newTestPlanner(t *testing.T) *testPlanner {
	evaluator := operator.New(operator.Config{})
	t.Cleanup(evaluator.Close)
	return &testPlanner{T: t, estimator: newEstimator(Config{Summaries: testFleet{}, Evaluator: evaluator}, "instance"), demands: newDemandSet(nil), now: time.Unix(1e9, 0)}
}

// describePanel returns a read of one hour.
func (p *testPlanner) describePanel(text string, step int64) summary.Usage {
	plan, err := compiler.Compile(text, compiler.Options{Tenant: tenant.Anonymous})
	require.NoError(p, err)
	usage := assumeDemand(plan.ListSummaries()[0]).last
	usage.PaneWidth, usage.Steps = step, cell.GetPanes(0, usage.MaxAge, step)
	p.loadStatistics(p.Context(), topology.Epoch{}, usage, (*statistics).canPriceScan)
	return usage
}

func (p *testPlanner) listServicePanels(count int) (usages []summary.Usage) {
	for service := range count {
		usages = append(usages, p.describePanel(fmt.Sprintf(`sum by (code) (rate(requests{service="%d"}[5m]))`, service), topology.PaneWidth))
	}
	return usages
}

// refreshPanels reads usages after one refresh interval, and then plans. Placements are warm at once.
func (p *testPlanner) refreshPanels(mode Mode, budget int64, usages ...summary.Usage) (_ *round, flipCount int) {
	p.now = p.now.Add(assumedInterval)
	for _, usage := range usages {
		p.demands.addRead(usage, p.now)
	}
	solved := p.makePlan(mode, p.demands.listActive(p.now), p.statuses, budget)
	plan, flipCount := solved.getPlan()
	p.statuses = nil
	for _, placement := range plan.Placements {
		p.statuses = append(p.statuses, summary.Status{Placement: placement, State: summary.StateWarm})
	}
	return &round{problem: solved, mode: mode}, flipCount
}

func TestSizesComeFromTheSample(t *testing.T) {
	p := newTestPlanner(t)
	for text, expected := range map[string][2]float64{
		`sum by (code, zone) (requests)`:           {testSeriesCount, 20},
		`sum by (service) (requests{zone=~"1|2"})`: {testSeriesCount / 2, 100},
		`sum without (code) (requests{absent=""})`: {testSeriesCount, testHostCount},
		`sum by (code, service, zone) (requests)`:  {testSeriesCount, 2000},
		`requests > 5`: {testSeriesCount, 5 * testHostCount * thresholdSelectivity},
	} {
		actual := p.getSize(p.getProfile(p.describePanel(text, topology.PaneWidth).Summary))
		require.InEpsilon(t, expected[0], actual.seriesCount, 0.05, text)
		require.InEpsilon(t, expected[1], actual.groupCount, 0.25, text)
	}
}

func TestProfileOfAnotherSummaryWithTheSameFingerprintIsNotUsed(t *testing.T) {
	p := newTestPlanner(t)
	own, other := p.describePanel(`sum(requests)`, topology.PaneWidth).Summary, p.describePanel(`sum(requests{service="1"})`, topology.PaneWidth).Summary
	p.profiles.Put(own.Fingerprint(), p.getProfile(other), 1)
	require.Equal(t, own, p.getProfile(own).summary)
}

func TestTableOfAComputedLabelIsBoundedByItsSource(t *testing.T) {
	p := newTestPlanner(t)
	boundBytes := func(text string) int64 {
		return p.boundTableBytes(p.getProfile(p.describePanel(text, topology.PaneWidth).Summary), 240)
	}
	expected := boundBytes(`sum by (instance) (requests)`)
	require.Equal(t, expected, boundBytes(`sum by (host) (label_replace(requests, "host", "$1", "instance", "(.*)"))`))
	require.Equal(t, expected, boundBytes(`sum by (b) (label_join(label_join(requests, "a", "", "instance"), "b", "", "a"))`))
	require.Less(t, boundBytes(`sum by (zone) (label_replace(requests, "host", "$1", "instance", "(.*)"))`), expected/10)
}

func TestPanelIsLiveOnceItRepeatsUntilItEnds(t *testing.T) {
	for _, step := range []int64{5000, 15_000, 20_000, 60_000} {
		p := newTestPlanner(t)
		panel := p.describePanel(`sum by (zone) (rate(requests[5m]))`, step)
		p.refreshPanels(ModeAuto, 1<<30, panel, panel)
		p.refreshPanels(ModeAuto, 1<<30, panel)
		require.Empty(t, p.statuses)
		p.refreshPanels(ModeAuto, 1<<30, panel)
		require.Len(t, p.statuses, 1)
		require.Equal(t, panel.Source, p.statuses[0].Placement.Source)
		for range 4 {
			p.refreshPanels(ModeAuto, 1<<30)
		}
		require.Empty(t, p.statuses)
	}
}

func TestIncrementalReadRetainsOnlyTheLiveTail(t *testing.T) {
	p := newTestPlanner(t)
	panel := p.describePanel(`sum by (instance) (rate(requests[5m]))`, topology.PaneWidth)
	panel.IsIncremental = true
	p.refreshPanels(ModeAuto, 1<<30, panel)
	require.InDelta(t, 44, p.statuses[0].Placement.RetainedPanes, 4)
}

func TestIncrementalReadsOfSeveralStepsShareOneLiveTail(t *testing.T) {
	p := newTestPlanner(t)
	var panels []summary.Usage
	for _, step := range []int64{15_000, 30_000, 60_000} {
		panel := p.describePanel(`sum by (instance) (rate(requests[5m]))`, step)
		panel.IsIncremental = true
		panels = append(panels, panel)
	}
	p.refreshPanels(ModeAuto, 1<<30, panels...)
	require.Len(t, p.statuses, 1)
}

func TestSharedSummaryKeepsTheNegativeMatchers(t *testing.T) {
	p := newTestPlanner(t)
	var panels []summary.Usage
	for service := range 100 {
		text := fmt.Sprintf(`sum by (instance) (rate(requests{service="%d",zone=~"0|1|2|3",code!~"[1-4]"}[5m]))`, service)
		panels = append(panels, p.describePanel(text, topology.PaneWidth))
	}
	solved, _ := p.refreshPanels(ModeMaintainAll, 1<<30, panels...)
	require.Len(t, solved.proposals[`rate(requests{code!~"[1-4]"}[5m])`], 1)
}

func TestSettledStepsGetNoLiveTail(t *testing.T) {
	p := newTestPlanner(t)
	panel := p.describePanel(`sum by (zone) (rate(requests[5m]))`, topology.PaneWidth)
	panel.MaxAge += time.Hour.Milliseconds()
	for range 4 {
		p.refreshPanels(ModeAuto, 1<<30, panel)
	}
	require.Empty(t, p.statuses)
}

func TestSimilarPanelsShareASummaryAndThePlanStays(t *testing.T) {
	p := newTestPlanner(t)
	panels, totalFlips := p.listServicePanels(80), 0
	for range 40 {
		solved, flipCount := p.refreshPanels(ModeAuto, 1<<30, panels...)
		totalFlips += flipCount
		status := solved.getStatus(1, StatusRequest{})
		require.LessOrEqual(t, status.Plan.Cost, 1.05*status.LowerBound)
	}
	require.Equal(t, 1, totalFlips)
	require.Equal(t, "sum by (code, service) (rate(requests[5m]))", p.statuses[0].Placement.Summary.String())

	p.refreshPanels(ModeMaintainAll, 1<<30, panels...)
	require.Len(t, p.statuses, len(panels))
	p.refreshPanels(ModeRebuildAll, 1<<30, panels...)
	require.Empty(t, p.statuses)
}

func TestScanIsSharedOnlyIfEnoughReadsWait(t *testing.T) {
	p := newTestPlanner(t)
	panels := p.listServicePanels(90)
	require.Equal(t, []summary.Source{panels[0].Source, panels[1].Source}, p.chooseSources(panels[:2], nil, 1<<30, 0))

	panels = append(panels, p.describePanel(`sum by (zone) (rate(requests[5m]))`, topology.PaneWidth))
	for _, source := range p.chooseSources(panels, nil, 1<<30, 0) {
		require.Equal(t, "sum by (code, service, zone) (rate(requests[5m]))", source.Summary.String())
	}
}

func TestSingleReadIsNotLiftedToAGroupPerHost(t *testing.T) {
	p := newTestPlanner(t)
	for _, text := range []string{`sum by (service) (requests)`, `max by (zone) (increase(requests{instance!~"7|8"}[8m47s]))`} {
		panel := p.describePanel(text, topology.PaneWidth)
		require.Equal(t, []summary.Source{panel.Source}, p.chooseSources([]summary.Usage{panel}, nil, 1<<30, 0))
	}
}

func TestScanPrefersAPlannedSummaryThatLacksItsPanes(t *testing.T) {
	p := newTestPlanner(t)
	panels := p.listServicePanels(80)
	for range 3 {
		p.refreshPanels(ModeAuto, 1<<30, panels...)
	}
	planned := p.statuses[0].Placement
	require.Equal(t, planned.Source, p.chooseSources(panels[:15], listScanStatuses(p.statuses), 1<<30, 0)[0])
	require.Equal(t, panels[0].Source, p.chooseSources(panels[:1], listScanStatuses(p.statuses), 1<<30, 0)[0])

	p.statuses[0].HeldPanes = planned.RetainedPanes
	require.Equal(t, panels[0].Source, p.chooseSources(panels[:15], listScanStatuses(p.statuses), 1<<30, 0)[0])
}

func TestScanEstimateCountsOnlyStoredSamples(t *testing.T) {
	p := newTestPlanner(t)
	panel := p.describePanel(`sum by (instance) (rate(requests[5m]))`, topology.PaneWidth)
	read := p.getProfile(panel.Summary)
	estimate := func(oldestTime int64) float64 { return p.estimateSteps(read, p.getSize(read), panel.Steps, oldestTime) }
	require.Less(t, estimate(panel.Steps.Time(230)), 0.9*estimate(panel.Steps.Start))
}

func TestTightBudgetKeepsWhatSavesMostPerByteAndExplainsTheRest(t *testing.T) {
	p := newTestPlanner(t)
	small, large := p.describePanel(`sum by (zone) (rate(requests[5m]))`, topology.PaneWidth), p.describePanel(`sum by (instance) (rate(requests[1m]))`, topology.PaneWidth)
	offGrid := small
	offGrid.PaneWidth, offGrid.RebuiltSteps, offGrid.Work = 0, small.Steps.Count, work.Counts{work.Calls: 1000}
	for range 2 {
		p.refreshPanels(ModeAuto, 10<<20, small, large, offGrid)
	}
	solved, _ := p.refreshPanels(ModeAuto, 10<<20, small, large, offGrid)
	status := solved.getStatus(1, StatusRequest{Limit: 10, HasCurve: true})
	require.Len(t, status.Summaries, 1)
	require.Equal(t, []string{small.Summary.String()}, status.Summaries[0].Readers)
	require.Len(t, status.Rebuilt, 2)
	require.Contains(t, status.Rebuilt[0].Reason, "--summary-memory allows one at most")
	require.Contains(t, status.Rebuilt[1].Reason, "no grid")
	require.InEpsilon(t, offGrid.Work.GetCost().Seconds()/assumedInterval.Seconds(), status.Rebuilt[1].RebuiltCores, 1e-6)
	require.Equal(t, 2, status.Curve[len(status.Curve)-1].Auto.SummaryCount)
}

func TestDemandsStayWithinTheirShareOfTheBudget(t *testing.T) {
	demands, now := newDemandSet(budget.New(128<<20)), time.Unix(1e9, 0)
	for i := range 36_000 {
		demands.addRead(summary.Usage{Source: summary.Source{Summary: compiler.Summary{Local: fmt.Sprint("requests * ", i)}}}, now)
	}
	require.InDelta(t, 1<<20, demands.account.GetUsedBytes(), 1024)
	require.Empty(t, demands.listActive(now.Add(minIdleTime)))
	require.Zero(t, demands.account.GetUsedBytes())
}

func TestOwnersAreTheNodesThatStay(t *testing.T) {
	cluster := &topology.Map{Nodes: map[topology.NodeID]topology.Node{1: {Alive: true}, 2: {}, 3: {Alive: true, Draining: true}}}
	require.Equal(t, summary.Routing{Owners: []topology.NodeID{1, 2}, MinTileCost: minTileCost}, chooseRouting(cluster, ModeAuto))
	require.Zero(t, chooseRouting(cluster, ModeRebuildAll))
	delete(cluster.Nodes, 1)
	require.Equal(t, summary.Routing{Owners: []topology.NodeID{2, 3}}, chooseRouting(cluster, ModeMaintainAll))
}

func TestMeasuredSummariesCalibrateTheOthersOfTheirMetric(t *testing.T) {
	p := newTestPlanner(t)
	var panels []summary.Usage
	for _, matcher := range []string{`zone="0"`, `zone=~"1|2"`, `service="7"`, `service=~"1."`, `code="1"`} {
		panels = append(panels, p.describePanel(fmt.Sprintf(`max by (instance) (requests{%s})`, matcher), topology.PaneWidth))
	}
	solved, _ := p.refreshPanels(ModeMaintainAll, 1<<40, panels...)
	// The rows are constant, a pane costs three times the formula, and corrections as much again.
	for i, c := range solved.listChosen() {
		formulas, status := solved.applyFormulas(c.profile, c.size, c.grid), &p.statuses[i]
		status.HeldPanes, status.GroupCount, status.CellBytes = c.paneCount, int(c.size.groupCount), int64(formulas[cellBytes]/10)
		status.Bytes = status.CellBytes + int64(formulas[groupBytes])
		cost := time.Duration(3 * formulas[paneSeconds] * float64(time.Second))
		status.Costs = summary.Costs{PaneCount: 1, Panes: cost, Corrections: cost}
	}
	solved, _ = p.refreshPanels(ModeMaintainAll, 1<<40, panels...)
	described := solved.getStatus(1, StatusRequest{Limit: 10}).Summaries
	require.Len(t, described, len(panels))
	for _, c := range described {
		require.InEpsilon(t, c.Measured.Bytes, c.Predicted.Bytes, 0.1, c.Summary)
		require.InEpsilon(t, c.Measured.UpkeepCores, c.Predicted.UpkeepCores, 0.1, c.Summary)
		require.InEpsilon(t, c.Measured.CorrectionCores, c.Predicted.CorrectionCores, 0.1, c.Summary)
	}
}

func (testFleet) CountStoredPanes(summary.Placement) int { return 0 }
