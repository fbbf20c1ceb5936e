package loadgen

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/querymix"
	"panedb/internal/loadgen/report"
)

func TestManyFleetsAreCheckedApartAndTogether(t *testing.T) {
	runWithServer(t, func(t *testing.T, config Config, _ *fakeServer) {
		config.Fleets = 3
		result := requireRightAnswers(t, config)
		require.Equal(t, 3*6*60, result.Workload.Series)
		require.EqualValues(t, 6*(3*(10+4)+1+1), result.Measured.Counters[report.Queries])
		require.Positive(t, result.Checks["check.global.strict_points"])
		require.Positive(t, result.Checks["check.fleet.strict_points"])
		require.InEpsilon(t, 0.03*result.Measured.Seconds, result.Measured.SumServers().RuleSeconds, 1e-3)
	})
}

func TestChangedPanelsStayInTheirFleet(t *testing.T) {
	config := DefaultConfig()
	config.Name, config.Hosts, config.Fleets = Kubernetes, 12, 2
	_, mix, err := config.Build(time.Now())
	require.NoError(t, err)
	mix.ReplaceDashboards(0.5)
	for range 20 {
		mix.ReplacePanel()
		mix.ChangeVariables()
	}
	var panelCounts [2]int
	for _, panel := range mix.ListPanels() {
		for index, matcher := range []string{`fleet="fleet-00"`, `fleet="fleet-01"`} {
			if strings.Contains(panel.Text, matcher) {
				panelCounts[index]++
			}
		}
		require.Equal(t, panel.Class != querymix.Global, strings.Contains(panel.Text, `fleet="`), panel.Text)
	}
	require.Equal(t, panelCounts[0], panelCounts[1])
}
