package alerting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

// fixedMapCluster is a cluster whose map is clusterMap.
type fixedMapCluster struct {
	ruleeval.Cluster
	clusterMap *topology.Map
	localNode  topology.NodeID
}

func (c fixedMapCluster) Map() *topology.Map         { return c.clusterMap }
func (c fixedMapCluster) LocalNode() topology.NodeID { return c.localNode }

// The notifier renews the alerts of all rules by getOutageDuration.
func TestSurvivorWithoutRulesReportsTheOutage(t *testing.T) {
	const outage = 30 * time.Minute
	for name, test := range map[string]struct {
		rules      string
		isDraining bool
		isReported bool
	}{
		"member":                {rulestest.FormatAlertRule("", ""), false, true},
		"draining":              {rulestest.FormatAlertRule("", ""), true, false},
		"cluster without rules": {"groups: []", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := rulestest.NewFixture(t, test.rules)
			node, clusterMap := startNode(f), *f.Map()
			clusterMap.Nodes = map[topology.NodeID]topology.Node{1: {ID: 1, Alive: true}, 2: {ID: 2, Alive: true, Draining: test.isDraining}}
			for id := range clusterMap.Nodes {
				if node.Member.Cluster = (fixedMapCluster{f, &clusterMap, id}); len(node.GetAssignment().AlertRules[id]) == 0 {
					break
				}
			}
			node.RunLoads(0, 2)
			require.Empty(t, node.dispatch())
			require.Empty(t, node.incomplete.ListFiringKeys())

			f.IsCutOff.Store(true)
			f.AdvanceClock(outage)
			require.Empty(t, node.dispatch())
			require.Equal(t, test.isReported, len(node.incomplete.ListFiringKeys()) > 0)

			node.isRemoved = func() bool { return true }
			require.Empty(t, node.dispatch())
			require.Empty(t, node.incomplete.ListFiringKeys(), "a removed node reports nothing")
		})
	}
}

func TestWatermarkAgeIsMeasuredOnTheClusterClock(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	f.AdvanceClock(time.Hour)
	node.RunLoads(0, 0)
	for age, expected := range map[time.Duration]string{time.Minute: "", 3 * time.Minute: "the watermark is 3m0s behind the clock"} {
		node.GetClusterTime = func() time.Time { return time.UnixMilli(node.progress.getWatermark()).Add(age) }
		require.Equal(t, expected, node.describeIncompleteness(f.AdvanceClock(0)))
	}
}
