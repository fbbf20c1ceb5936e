package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// fleetSizes counts the series and groups of summaries in the load generator's fleet.
type fleetSizes struct {
	*fleet.Fleet
	// classes has one host for each combination of service, cluster and zone.
	classes []hostClass
	byShape map[string]size
}

type hostClass struct {
	*fleet.Target
	hostCount int
}

func newFleetSizes(t testing.TB, hostCount int) *fleetSizes {
	f, err := fleet.New(fleet.Config{Seed: 1, Hosts: hostCount, SeriesPerHost: 500, Interval: 20_000})
	require.NoError(t, err)
	sizes, indexes := &fleetSizes{Fleet: f, byShape: map[string]size{}}, map[[3]string]int{}
	for i := range f.Targets {
		target := &f.Targets[i]
		key := [3]string{target.Label("service"), target.Label("cluster"), target.Label("zone")}
		if _, isKnown := indexes[key]; !isKnown {
			indexes[key], sizes.classes = len(sizes.classes), append(sizes.classes, hostClass{Target: target})
		}
		sizes.classes[indexes[key]].hostCount++
	}
	return sizes
}

// getSize relies on every host having the same series, apart from fleet.TargetLabels.
func (f *fleetSizes) getSize(v *vertex) size {
	if known, isKnown := f.byShape[v.shape]; isKnown {
		return known
	}
	isTargetLabel := func(name string) bool { return slices.Contains(fleet.TargetLabels, name) }
	var result size
	for _, selector := range v.summary.Selectors() {
		own := slices.DeleteFunc(slices.Clone(selector.LabelMatchers), func(m *labels.Matcher) bool { return isTargetLabel(m.Name) })
		series := f.NewSelector(own).AppendSeries(nil, []fleet.Scrape{f.GetScrape(&f.Targets[0], 1)})
		hostCount, hostGroupCount, ownGroups := 1, 1, map[uint64]bool{}
		if !v.isPinned {
			hostCount, hostGroupCount = f.countHosts(selector.LabelMatchers, v.summary.Grouping)
		}
		for _, s := range series {
			ownGroups[s.Labels.MatchLabels(true, v.summary.Grouping...).Hash()] = true
		}
		if result.seriesCount += hostCount * len(series); v.hasLocalGroups {
			hostGroupCount = hostCount
		}
		if result.groupCount = hostGroupCount * len(ownGroups); v.summary.Merge == compiler.MergeRows {
			result.groupCount = hostCount * len(series)
		}
	}
	f.byShape[v.shape] = result
	return result
}

func (f *fleetSizes) countHosts(matchers []*labels.Matcher, grouping []string) (hostCount, groupCount int) {
	groups := map[[4]string]bool{}
	for _, class := range f.classes {
		if slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return class.Label(m.Name) != "" && !m.Matches(class.Label(m.Name)) }) {
			continue
		}
		var key [4]string
		for i, name := range fleet.TargetLabels[1:] {
			if slices.Contains(grouping, name) {
				key[i] = class.Label(name)
			}
		}
		hostCount, groups[key] = hostCount+class.hostCount, true
	}
	return hostCount, len(groups)
}

// moraine drives a planner with the load generator's dashboards, second by second.
// Its CPU times are formulas that differ from the planner's, with noise.
type moraine struct {
	testing.TB
	planner   *planner
	cluster   *topology.Map
	sizes     *fleetSizes
	mix       *querymix.Mix
	random    *rand.Rand
	startedAt time.Time
	seconds   int
	// replacedPerSecond is the rate of new panel texts, and slowdown multiplies all measured times.
	replacedPerSecond, slowdown float64

	needs     map[string][]compiler.Summary
	summaries map[entryKey]*simulatedSummary
	// order lists the summaries as their warm-ups run, and probes the batch that is running.
	order      []*simulatedSummary
	probes     []compiler.Summary
	nextPlanAt int
	// hasBacklog reports warm-ups that outlast this second. Expensive rebuilds then time out.
	hasBacklog bool

	warmUpCPU, probeCPU float64
	// lastMissSeconds is the time of the last repeated read that needed a rebuild of over 1 s of CPU.
	lastMissSeconds int
	// firstSeenCPU has the rebuild time of each service panel that was added after the start.
	firstSeenCPU []float64
}

type simulatedSummary struct {
	*entry
	report entryReport
	// remainingCPU is that of the warm-up, and upkeep is in cores.
	remainingCPU, upkeep float64
}

type moraineConfig struct {
	hostCount, nodeCount, coreCount, panelCount int
	querySeed                                   uint64
	// budget defaults to 400 MiB per core.
	budget int64
}

func newMoraine(t testing.TB, config moraineConfig) *moraine {
	start, sizes := time.Unix(1_800_000_000, 0), newFleetSizes(t, config.hostCount)
	return &moraine{
		TB: t, planner: newPlanner(ModeAuto, "instance", resources{cmp.Or(config.budget, int64(config.coreCount)*400<<20), config.coreCount}, nil, start),
		cluster: topology.NewStaticMap(make([]string, config.nodeCount), 4, 1), sizes: sizes, random: rand.New(rand.NewPCG(1, 2)),
		mix: querymix.New(sizes.Fleet, querymix.Config{
			Seed: max(config.querySeed, 1), ShufflePopularity: config.querySeed > 0, Panels: config.panelCount, Alerts: config.panelCount / 5,
			OtherSteps: []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute},
		}),
		startedAt: start, slowdown: 1, needs: map[string][]compiler.Summary{}, summaries: map[entryKey]*simulatedSummary{},
	}
}

func (m *moraine) getTime() time.Time { return m.startedAt.Add(time.Duration(m.seconds) * time.Second) }

// addNoise returns a measurement of seconds, of which one in 20 is interrupted for 3 ms.
func (m *moraine) addNoise(seconds float64) time.Duration {
	if seconds *= m.slowdown * (0.8 + 0.4*m.random.Float64()); m.random.IntN(20) == 0 {
		seconds += 3e-3
	}
	return time.Duration(seconds * 1e9)
}

func (m *moraine) countPartialCells(v *vertex) float64 {
	s := m.sizes.getSize(v)
	if v.hasLocalGroups {
		return float64(s.groupCount)
	}
	return float64(min(s.seriesCount, s.groupCount*len(m.cluster.Nodes)))
}

func (m *moraine) getRebuildCPU(v *vertex, stepCount int, history int64) float64 {
	steps, samples := float64(stepCount), (float64(history)/1000+v.window.Seconds())/20
	return 200e-6 + float64(m.sizes.getSize(v).seriesCount)*(0.6e-6+3e-9*samples+5e-9*steps) + m.countPartialCells(v)*(2e-6+60e-9*steps)
}

// runUntil simulates up to the given second.
func (m *moraine) runUntil(seconds int) {
	for ; m.seconds < seconds; m.seconds++ {
		for range int(float64(m.seconds+1)*m.replacedPerSecond) - int(float64(m.seconds)*m.replacedPerSecond) {
			m.mix.ReplacePanel()
		}
		for i := m.seconds % 15; i < len(m.mix.Dashboards); i += 15 {
			for _, panel := range m.mix.Dashboards[i].Panels {
				m.readPanel(panel)
			}
		}
		for i := 0; i < len(m.mix.Alerts) && m.seconds%15 == 0; i++ {
			m.readPanel(m.mix.Alerts[i])
		}
		m.runWarmUps()
		m.reportSummaries()
		m.runProbes()
		if p := m.planner; m.seconds >= m.nextPlanAt && (p.hasNews || m.getTime().Sub(p.last.now) >= planInterval) {
			m.applyPlan(p.makePlan(m.cluster, 1, m.getTime()))
			if m.nextPlanAt = m.seconds + min(1+len(p.demands)/4000, 4); p.discovery.isActive() {
				m.nextPlanAt = m.seconds + 1 + len(p.demands)/20_000
			}
		}
	}
}

func (m *moraine) readPanel(panel querymix.Panel) {
	needs, isRepeated := m.needs[panel.Text]
	if !isRepeated {
		plan, err := compiler.Compile(panel.Text, compiler.Options{})
		require.NoError(m, err)
		needs = plan.ListSummaries()
		m.needs[panel.Text] = needs
	}
	totalCPU := 0.0
	for _, need := range needs {
		usage := summary.Usage{Summary: need, PaneWidth: topology.PaneWidth, StepCount: 1, RequestCount: 1, Recurring: panel.Class == querymix.Alert}
		if panel.Step > 0 {
			usage.PaneWidth, usage.StepCount, usage.MaxAge = panel.Step.Milliseconds(), 241, panel.Range.Milliseconds()
		}
		m.planner.addUsage(usage, m.getTime())
		d := m.planner.findDemand(usage, m.getTime())
		if m.isServed(d) {
			continue
		}
		if !d.need.isPinned {
			m.planner.addUsage(summary.Usage{Summary: need, PaneWidth: usage.PaneWidth, SeriesCount: m.sizes.getSize(d.need).seriesCount}, m.getTime())
		}
		cpu := m.getRebuildCPU(d.need, usage.StepCount, usage.MaxAge)
		if usage.Recurring {
			cpu /= 30 // Rules share their scans and keep their bindings.
		}
		if totalCPU += cpu; cpu < 0.05 || usage.Recurring || m.seconds > 30 && !m.hasBacklog || cpu < 1 && m.random.IntN(3) == 0 {
			s := m.sizes.getSize(d.need)
			usage.RequestCount, usage.RebuildCount, usage.RebuiltSteps = 0, 1, usage.StepCount
			usage.RebuildCPU, usage.SeriesCount, usage.GroupCount = m.addNoise(cpu), s.seriesCount, s.groupCount
			if m.hasBacklog || m.seconds < 20 {
				usage.RebuildCPU *= 5
			}
			m.planner.addUsage(usage, m.getTime())
		}
	}
	if isRepeated && totalCPU > 1 && panel.Class != querymix.Alert && m.lastMissSeconds > m.seconds-30 {
		m.lastMissSeconds = m.seconds
	} else if !isRepeated && m.seconds > 300 && panel.Class == querymix.Service {
		m.firstSeenCPU = append(m.firstSeenCPU, totalCPU)
	}
}

// isServed reports whether a warm summary covers d.
func (m *moraine) isServed(d *demand) bool {
	for _, from := range d.need.sources {
		o := m.planner.last.offers[from.vertex]
		needed, ok := d.findGrid(from)
		if ok && o != nil && slices.ContainsFunc(o.candidates, func(c *candidate) bool {
			s := m.summaries[entryKey{c.fingerprint, c.grid}]
			return s != nil && s.remainingCPU == 0 && c.covers(needed)
		}) {
			return true
		}
	}
	return false
}

// runWarmUps gives the warm-ups half of all cores.
func (m *moraine) runWarmUps() {
	freeCPU := float64(len(m.cluster.Nodes)*m.planner.defaultResources.coreCount) / 2
	for _, s := range m.order {
		if s.remainingCPU > 0 && freeCPU > 0 {
			used := min(s.remainingCPU, freeCPU)
			s.remainingCPU, freeCPU, m.warmUpCPU = s.remainingCPU-used, freeCPU-used, m.warmUpCPU+used
			s.report.warmUpCPU += time.Duration(used * 1e9)
			if s.report.state = summary.StateWarming; s.remainingCPU == 0 {
				s.report.state, s.report.bytes = summary.StateWarm, int64(s.report.groupCount)*int64(200+20*s.paneCount)
			}
		}
	}
	m.hasBacklog = freeCPU == 0
}

func (m *moraine) reportSummaries() {
	for _, s := range m.order {
		if s.report.state == summary.StateWarm && int64(m.seconds)*1000%s.paneWidth == 0 {
			s.report.paneCount, s.report.upkeepCPU = s.report.paneCount+1, s.report.upkeepCPU+m.addNoise(s.upkeep*float64(s.paneWidth)/1000)/time.Duration(len(s.owners))
		}
		for i := 0; i < len(s.owners) && (m.seconds%statusTicks == 0 || m.hasBacklog); i++ {
			m.planner.addReport(report{node: s.owners[i], resources: m.planner.defaultResources, entries: []entryReport{s.report}}, m.getTime())
		}
	}
}

// runProbes answers one batch in two seconds.
func (m *moraine) runProbes() {
	if m.seconds%2 != 0 {
		return
	}
	for _, probed := range m.probes {
		s := m.sizes.getSize(m.planner.lattice.getVertex(probed, m.getTime()))
		m.probeCPU += float64(s.seriesCount) / 10 * 300e-9
		m.planner.addProbe(probed, summary.Measurement{SeriesCount: s.seriesCount, GroupCount: s.groupCount}, m.getTime())
	}
	m.probes = m.planner.listProbes(m.getTime())
}

func (m *moraine) applyPlan(plan []summary.Placement) {
	previous := m.summaries
	m.summaries, m.order = map[entryKey]*simulatedSummary{}, nil
	for _, placement := range plan {
		key := getPlacementKey(placement)
		s := previous[key]
		if s == nil {
			e := m.planner.entries[key]
			actual := m.sizes.getSize(e.vertex)
			s = &simulatedSummary{
				entry: e, remainingCPU: 0.7 * m.getRebuildCPU(e.vertex, e.paneCount, e.getHistory()),
				report: entryReport{key: key, state: summary.StateQueued, seriesCount: actual.seriesCount, groupCount: actual.groupCount},
			}
		}
		m.summaries[key], m.order = s, append(m.order, s)
	}
	m.divideScans()
}

// divideScans sets each upkeep: the summary's own work, and a part of its metric's
// scan and window functions in proportion to its series.
func (m *moraine) divideScans() {
	wholeSeries, metricSeries, windowSeries, sharedCPU := map[string]float64{}, map[string]float64{}, map[windowKey]float64{}, map[string]float64{}
	for _, s := range m.order {
		if wholeSeries[s.metrics] == 0 {
			whole := m.planner.lattice.getVertex(compileSummary(m, fmt.Sprintf("sum(%s)", s.summary.MetricNames()[0])), m.getTime())
			wholeSeries[s.metrics] = float64(m.sizes.getSize(whole).seriesCount)
		}
		metricSeries[s.metrics] += float64(s.report.seriesCount)
		windowSeries[s.getWindowKey()] += float64(s.report.seriesCount)
	}
	for key, series := range windowSeries {
		sharedCPU[key.metrics] += 8e-9 * min(series, wholeSeries[key.metrics])
	}
	for _, s := range m.order {
		series, total := float64(s.report.seriesCount), max(metricSeries[s.metrics], 1)
		shared := (sharedCPU[s.metrics] + 150e-9*min(total, wholeSeries[s.metrics])) * series / total
		s.upkeep = shared/15 + (40e-6*float64(countAskedNodes(s.vertex, len(m.cluster.Nodes)))+10e-9*series+2e-6*m.countPartialCells(s.vertex))/(float64(s.paneWidth)/1000)
	}
}

// describePlan returns figures of the plan, by name.
func (m *moraine) describePlan() map[string]float64 {
	figures := map[string]float64{"summaries": float64(len(m.order)), "flips": float64(m.planner.flipCount), "warm-up-CPU-s": m.warmUpCPU, "probe-CPU-s": m.probeCPU}
	for _, s := range m.order {
		figures["kept-warm-up-CPU-s"] += s.report.warmUpCPU.Seconds()
		figures["upkeep-cores"] += s.upkeep
		figures["groups"] += float64(s.report.groupCount)
		figures["MB"] += float64(s.report.bytes) / 1e6
		figures["second-MB"] += float64(s.report.bytes) / 1e6 * float64(len(s.owners)-1)
	}
	last := m.planner.last
	figures["settled-s"], figures["rebuild-cores"] = float64(m.lastMissSeconds), last.getTotals().RebuildCores
	others := last.compare(false)
	figures["%-over-bound"], figures["maintain-all-MB"] = 100*(last.solution.Cost/others.lowerBound-1), float64(others.maintainAll.Bytes)/1e6
	return figures
}

var moraineConfigs = map[string]moraineConfig{
	"slice":        {hostCount: 6000, nodeCount: 3, coreCount: 2, panelCount: 4000},
	"small-budget": {hostCount: 6000, nodeCount: 3, coreCount: 2, panelCount: 4000, budget: 32 << 20},
	"full":         {hostCount: 60_000, nodeCount: 3, coreCount: 8, panelCount: 4000},
	"other-mix":    {hostCount: 60_000, nodeCount: 3, coreCount: 8, panelCount: 4000, querySeed: 7},
	"1000-nodes":   {hostCount: 60_000, nodeCount: 1000, coreCount: 1, panelCount: 4000},
	"ten-times":    {hostCount: 600_000, nodeCount: 40, coreCount: 8, panelCount: 40_000},
}

// BenchmarkMoraine reports the plan after a cold start of 5 minutes, the flips of 10
// more in which measured times triple and recover, and those of 15 with new panels.
func BenchmarkMoraine(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(moraineConfigs)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				m := newMoraine(b, moraineConfigs[name])
				m.runUntil(300)
				for unit, value := range m.describePlan() {
					b.ReportMetric(value, unit)
				}
				flipCount := m.planner.flipCount
				m.slowdown = 3
				m.runUntil(600)
				m.slowdown = 1
				m.runUntil(900)
				b.ReportMetric(float64(m.planner.flipCount-flipCount), "steady-flips")
				flipCount, m.replacedPerSecond = m.planner.flipCount, 0.02*float64(moraineConfigs[name].panelCount)/60
				m.runUntil(1800)
				b.ReportMetric(float64(m.planner.flipCount-flipCount), "churn-flips")
				b.ReportMetric(m.describePlan()["%-over-bound"], "%-over-bound-at-end")
				slices.Sort(m.firstSeenCPU)
				b.ReportMetric(m.firstSeenCPU[len(m.firstSeenCPU)*99/100], "first-seen-p99-CPU-s")
			}
		})
	}
}

func TestColdStartChoosesTheFinalPlanAndLoadDoesNotChangeIt(t *testing.T) {
	m := newMoraine(t, moraineConfig{hostCount: 20_000, nodeCount: 3, coreCount: 2, panelCount: 1000})
	m.runUntil(180)
	figures := m.describePlan()
	t.Log(figures)
	require.Less(t, figures["flips"], 1.15*figures["summaries"])
	require.Greater(t, figures["kept-warm-up-CPU-s"], 0.95*figures["warm-up-CPU-s"])
	require.Less(t, figures["%-over-bound"], 5.0)

	m.slowdown = 3
	m.runUntil(700)
	require.LessOrEqual(t, float64(m.planner.flipCount)-figures["flips"], 0.01*figures["summaries"])
}
