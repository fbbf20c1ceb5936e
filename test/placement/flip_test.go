package placement

import (
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/longtest"
	"panedb/internal/node"
	"panedb/internal/placement"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/test/harness"
)

const (
	metricCount  = 10
	serviceCount = 10
	hostCount    = 20
	stepCount    = 16
)

// fleet has one sample per series and step. Each panel sums the hosts of one service.
type fleet struct {
	*testing.T
	cluster *localcluster.Cluster
	urls    []string
	end     int64
	// lateValue is the value of the second, late sample of each series and step, or 0.
	lateValue int
}

func (f *fleet) getStepTime(step int) int64 {
	return f.end - int64(stepCount-1-step)*topology.PaneWidth
}

// importSamples writes a sample age milliseconds before each step.
func (f *fleet) importSamples(age int64, getValue func(metric, host, step int) int) {
	var text strings.Builder
	for step := range stepCount {
		for series := range metricCount * hostCount {
			metric, host := series/hostCount, series%hostCount
			fmt.Fprintf(&text, "m%d{instance=\"h%d\",service=\"s%d\"} %d %d\n", metric, host, host%serviceCount, getValue(metric, host, step), f.getStepTime(step)-age)
		}
	}
	harness.Import(f, f.urls[0], text.String())
	harness.Query(f, f.urls[0], "vector(1)", f.end)
}

func getOnTimeValue(metric, host, step int) int { return 10000*metric + 100*host + step }

func formatPanel(metric, service int) string {
	return fmt.Sprintf(`sum(sum_over_time(m%d{service="s%d"}[15s]))`, metric, service)
}

// checkPanels requires the exact answer of every panel.
func (f *fleet) checkPanels() {
	for panel := range metricCount * serviceCount {
		metric, service := panel/serviceCount, panel%serviceCount
		var data struct{ Result model.Matrix }
		harness.GetData(f, f.urls[panel%len(f.urls)], "/api/v1/query_range", url.Values{
			"query": {formatPanel(metric, service)}, "start": {harness.FormatTime(f.getStepTime(0))}, "end": {harness.FormatTime(f.end)}, "step": {"15"},
		}, &data)
		expected := make([]model.SamplePair, stepCount)
		for step := range expected {
			expected[step].Timestamp = model.Time(f.getStepTime(step))
			for host := service; host < hostCount; host += serviceCount {
				expected[step].Value += model.SampleValue(getOnTimeValue(metric, host, step) + f.lateValue)
			}
		}
		require.Len(f, data.Result, 1)
		require.Equal(f, expected, data.Result[0].Values, formatPanel(metric, service))
	}
}

func (f *fleet) setMode(mode placement.Mode) harness.Reply {
	reply, err := harness.Send(http.MethodPost, f.urls[0]+node.PlacementModePath+"?mode="+string(mode), "", "Authorization", "Bearer "+f.cluster.AdminToken)
	require.NoError(f, err)
	return reply
}

// waitPlan checks the panels until the plan is done.
func (f *fleet) waitPlan(isDone func(placement.Status) bool) {
	harness.WaitUntil(f, func() error {
		f.checkPanels()
		var status placement.Status
		if harness.GetData(f, f.urls[0], node.PlacementPath, url.Values{"limit": {"1000"}}, &status); !isDone(status) {
			return fmt.Errorf("the plan has mode %s and %d summaries on %v", status.Mode, len(status.Summaries), status.Nodes)
		}
		return nil
	})
}

// isEveryPanelWarm reports whether each panel has a warm summary on one of nodeCount nodes.
func isEveryPanelWarm(status placement.Status, nodeCount int) bool {
	warm := map[string]bool{}
	for _, candidate := range status.Summaries {
		if candidate.State == summary.StateWarm && candidate.ReaderCount > 0 {
			warm[candidate.Summary] = true
		}
	}
	return len(warm) == metricCount*serviceCount && len(status.Nodes) == nodeCount
}

// killCoordinator ends the node that plans, which is also an owner.
func (f *fleet) killCoordinator() {
	index := slices.Index(f.cluster.Nodes, harness.FindCoordinator(f, f.cluster))
	f.cluster.Nodes[index].Kill()
	f.urls = slices.Delete(f.urls, index, index+1)
}

func TestFlipsWithALateBurstAndAKilledOwner(t *testing.T) {
	longtest.Exempt(t)
	cluster := harness.StartCluster(t, 3, map[string]any{"placement": "rebuild-all", "partitions": 8})
	f := &fleet{T: t, cluster: cluster, urls: cluster.URLs(), end: harness.GetPaneEnd()}
	f.importSamples(0, getOnTimeValue)
	f.checkPanels()
	require.Equal(t, http.StatusBadRequest, f.setMode("sometimes").Status)

	require.Equal(t, http.StatusOK, f.setMode(placement.ModeMaintainAll).Status)
	f.waitPlan(func(status placement.Status) bool { return len(status.Summaries) > 0 })
	f.lateValue = 7
	f.importSamples(5000, func(int, int, int) int { return f.lateValue })
	f.waitPlan(func(status placement.Status) bool { return isEveryPanelWarm(status, 3) })

	output, err := exec.Command(harness.Executable, "explain", "--url", f.urls[0], formatPanel(3, 4)).CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "maintained: --placement is maintain-all")

	f.killCoordinator()
	f.lateValue += 11
	f.importSamples(10_000, func(int, int, int) int { return 11 })
	f.waitPlan(func(status placement.Status) bool { return isEveryPanelWarm(status, 2) })

	require.Equal(t, http.StatusOK, f.setMode("").Status)
	f.waitPlan(func(status placement.Status) bool {
		return status.Mode == placement.ModeRebuildAll && len(status.Summaries) == 0
	})
	f.checkPanels()
}
