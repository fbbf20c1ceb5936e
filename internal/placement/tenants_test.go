package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func TestPlanKeepsATenantWithinItsShareAndShowsOnlyItsOwn(t *testing.T) {
	const budget, share = 1 << 30, 0.001
	limited, unlimited := tenant.MustParse("limited"), tenant.MustParse("unlimited")
	for _, mode := range []Mode{ModeAuto, ModeMaintainAll} {
		p := newTestPlanner(t)
		p.getMemoryShare = func(id tenant.ID) float64 { return map[tenant.ID]float64{limited: share}[id] }
		var panels []summary.Usage
		for _, id := range []tenant.ID{limited, unlimited} {
			for _, label := range []string{"zone", "instance"} {
				panel := p.describePanel(fmt.Sprintf(`sum by (%s) (rate(requests[5m]))`, label), topology.PaneWidth)
				panel.Summary.Tenant = id
				p.loadStatistics(p.Context(), topology.Epoch{}, panel, (*statistics).canPriceScan)
				panels = append(panels, panel)
			}
		}
		var plan *round
		for range 5 {
			plan, _ = p.refreshPanels(mode, budget, panels...)
		}
		getStatus := func(id tenant.ID) Status {
			return plan.getTenantStatus(1, StatusRequest{Limit: 10, HasCurve: true}, id)
		}
		require.Len(t, getStatus(limited).Summaries, 1, mode)
		require.Less(t, float64(getStatus(limited).Plan.Bytes), share*budget)
		require.Greater(t, float64(getStatus(unlimited).Plan.Bytes), share*budget)
		require.Equal(t, plan.solution.Bytes, getStatus(limited).Plan.Bytes+getStatus(unlimited).Plan.Bytes)
		other := getStatus(tenant.Anonymous)
		require.Zero(t, len(other.Summaries)+len(other.Rebuilt)+other.DemandCount+other.CandidateCount+other.MaintainAll.SummaryCount)
	}
}

// This is an expected failure: the correct explanation is that of a private cluster.
func TestExplanationShowsThatAnotherTenantUsesTheSummaryMemory(t *testing.T) {
	explainPanel := func(budget int64, hasOtherTenant bool) (_ Decision, plannedBytes int64) {
		p := newTestPlanner(t)
		own := p.describePanel(`sum by (instance) (rate(requests[5m]))`, topology.PaneWidth)
		other := own
		other.Summary.Tenant = tenant.MustParse("other")
		p.loadStatistics(p.Context(), topology.Epoch{}, other, (*statistics).canPriceScan)
		panels := []summary.Usage{own}
		if hasOtherTenant {
			panels = append(panels, other, other, other)
		}
		var plan *round
		for range 5 {
			plan, _ = p.refreshPanels(ModeAuto, budget, panels...)
		}
		decisions := plan.explainSummary(1, own.Summary)
		require.Len(t, decisions, 1)
		return decisions[0], plan.solution.Bytes
	}
	_, panelBytes := explainPanel(1<<30, false)
	private, _ := explainPanel(panelBytes*3/2, false)
	require.True(t, private.IsMaintained)
	shared, _ := explainPanel(panelBytes*3/2, true)
	require.Contains(t, shared.Reason, "save more elsewhere", "unexpected pass")
}
