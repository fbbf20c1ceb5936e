package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/summary"
)

func (s *simulation) addServicePanels() {
	for service := range serviceCount {
		s.addPanel(`sum(rate(m{service="s%d"}[5m]))`, service)
	}
}

func TestBurstOfNewReadsGetsOnlyItsFinalSummary(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addServicePanels()
	s.run(1)
	require.Empty(t, s.plan)
	s.run(1)
	require.Equal(t, []string{"sum by (service) (rate(m[5m])) 248x15s"}, s.listPlan())
	require.Equal(t, 1, s.planner.flipCount)
}

func TestDiscoveryEndsWithoutItsProbesAndInAFixedMode(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.addServicePanels()
	s.reportPanels()
	require.Empty(t, s.planner.makePlan(s.cluster, 1, s.now))
	require.Empty(t, s.planner.makePlan(s.cluster, 1, s.now.Add(maxDiscoveryTime-time.Second)))
	require.Len(t, s.planner.makePlan(s.cluster, 1, s.now.Add(maxDiscoveryTime)), serviceCount)

	s = newSimulation(t, ModeAuto, 3, 1<<30)
	s.addServicePanels()
	s.run(1)
	s.planner.mode = ModeMaintainAll
	s.run(1)
	require.Len(t, s.plan, serviceCount)
	require.False(t, s.planner.discovery.isActive())
}

func TestCountedReadWaitsForItsProbe(t *testing.T) {
	s := newSimulation(t, ModeAuto, 3, 1<<30)
	s.isOverloaded = true
	usage := *s.addPanel(`sum by (zone) (rate(m[5m]))`)
	s.reportPanels()
	s.planner.addUsage(summary.Usage{Summary: usage.Summary, PaneWidth: usage.PaneWidth, SeriesCount: 100_000}, s.now)
	require.Empty(t, s.planner.makePlan(s.cluster, 1, s.now))
	require.InDelta(t, 0.01, s.planner.last.getTotals().RebuildCores, 0.005)
	s.answerProbes()
	require.Len(t, s.planner.makePlan(s.cluster, 1, s.now), 1)
}

func TestTrimmedMeanIgnoresPreemptionAndFollowsAChange(t *testing.T) {
	var mean trimmedMean
	for _, sample := range []float64{40, 1, 2, 3, 2} {
		mean.add(sample)
	}
	require.Equal(t, 2.0, mean.getMean())
	for range maxTrimmedSamples {
		mean.add(10)
	}
	require.Equal(t, 10.0, mean.getMean())
}

func TestSharedWorkIsDividedBySeries(t *testing.T) {
	lattice, shared := newLattice("instance"), sharing{}
	first, second := lattice.getVertex(compileSummary(t, `sum(rate(m[1m]))`), time.Time{}), lattice.getVertex(compileSummary(t, `sum(rate(m[5m]))`), time.Time{})
	shared.addSummary(first, 400, 1000)
	require.InEpsilon(t, scanCPU+windowCPU, shared.getCPUPerSeries(first), 1e-9)
	shared.addSummary(first, 1000, 1000)
	shared.addSummary(second, 600, 1000)
	require.InEpsilon(t, (1000*scanCPU+1600*windowCPU)/2000, shared.getCPUPerSeries(second), 1e-9)
}
