package epoch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestDowntimeSpansTermsButNotTheTimeBetweenThem(t *testing.T) {
	s := newScenario(t)
	s.state.Catalog.ClusterVersion = topology.ClusterVersion3
	getDowntime := func() float64 { return s.driver.describeCluster(s.now).Nodes[2].UnreachableFor.Seconds() }
	s.isSilent[3] = true
	for term := range 3 {
		s.now += 10 * hour
		s.startTerm()
		require.InEpsilon(t, 40*(term+1), getDowntime(), 0.1)
	}

	s.isSilent[3] = false
	s.wait(10_000)
	s.isSilent[3] = true
	s.startTerm()
	require.InEpsilon(t, 40, getDowntime(), 0.1)
}
