package condition

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// describeInputs prints times as steps after startTime.
func describeInputs(t *testing.T, result InputResult) (texts []string) {
	require.NoError(t, result.Err)
	for _, input := range result.Inputs {
		for key, group := range input.Groups {
			require.Equal(t, key, input.GetGroupKey(labels.NewBuilder(group.Labels).Set("__name__", "row").Labels()))
			text := fmt.Sprintf("%s %s of %d:", input.Selector, input.Keys.SelectLabels(group.Labels), group.SeriesCount)
			for _, gap := range group.Gaps {
				text += fmt.Sprintf(" %d lack %d-%d", gap.Count, (gap.Due-startTime)/pane, max(gap.End-startTime, 0)/pane)
			}
			for _, end := range group.Ends {
				text += fmt.Sprintf(" end %d", (end-startTime)/pane)
			}
			texts = append(texts, text)
		}
	}
	slices.Sort(texts)
	return texts
}

// writeFleet writes two series of each host through step 20. Host 0 is silent from step 15, host 1 lacks step 10, and host 2 ends at step 12.
func (n *testNode) writeFleet(hostCount int) {
	for step := range int64(21) {
		for host := range hostCount {
			if host == 0 && step >= 15 || host == 1 && step == 10 || host == 2 && step > 12 {
				continue
			}
			for _, cpu := range []string{"a", "b"} {
				series := labels.FromStrings("__name__", "load", "instance", fmt.Sprint(host), "cpu", cpu, "zone", fmt.Sprint(host%2))
				n.Cluster.Append(series, startTime+step*pane, map[bool]float64{true: matrix.Absent}[host == 2 && step == 12])
			}
		}
	}
	n.Publish(startTime + 20*pane)
}

func TestGapsAreGroupedByTheLabelsThatReachARow(t *testing.T) {
	expected := map[string][]string{
		`load{cpu="a"} > 1`:                                                      {`load{cpu="a"} {cpu="a", instance="0", zone="0"} of 1: 1 lack 15-0`, `load{cpu="a"} {cpu="a", instance="1", zone="1"} of 1: 1 lack 10-11`},
		`sum by (zone) (load) > 1`:                                               {`load {zone="0"} of 38: 2 lack 15-0 end 12`, `load {zone="1"} of 40: 2 lack 10-11`},
		`max by (instance) (load{zone="0"})`:                                     {`load{zone="0"} {instance="0"} of 2: 2 lack 15-0`, `load{zone="0"} {instance="2"} of 0: end 12`},
		`absent(load{instance=~"0|3"})`:                                          {`load{instance=~"0|3"} {} of 4: 2 lack 15-0`},
		`sum(load{instance="1"} offset -1m)`:                                     {`load{instance="1"} {} of 2: 2 lack 6-7`},
		`zone:load{zone="1", source="rule"} > 1`:                                 {`load{zone="1"} {zone="1"} of 40: 2 lack 10-11`},
		`sum by (host) (label_replace(load, "host", "h$1", "instance", "(.*)"))`: {`load {host="h0"} of 2: 2 lack 15-0`, `load {host="h1"} of 2: 2 lack 10-11`, `load {host="h2"} of 0: end 12`},
		`label_join(max by (instance) (load{zone="1"}), "instance", "-", "instance", "instance")`: {`load{zone="1"} {instance="1-1"} of 2: 2 lack 10-11`},
		`zone:load{source="other"} > 1`:  nil,
		`load @ 1700000100 or vector(1)`: nil,
	}
	expressions := slices.Collect(maps.Keys(expected))
	for _, version := range []topology.ClusterVersion{topology.ClusterVersion2, topology.ClusterVersion3} {
		n := startNode(t, `  - {record: "zone:load", expr: "sum by (zone) (load)", labels: {source: rule}}`, expressions...)
		n.Cluster.Map.ClusterVersion = version
		n.writeFleet(40)
		for i, result := range n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), startTime) {
			require.Equal(t, expected[expressions[i]], describeInputs(t, result), "%s at version %d", expressions[i], version)
		}
	}
}

func TestGroupsAreCountedAgainWhenTheFleetGrows(t *testing.T) {
	n := startNode(t, "", `sum(load{zone="1"})`)
	for _, hostCount := range []int{40, 80} {
		n.writeFleet(hostCount)
		result := n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), math.MaxInt64)[0]
		require.Equal(t, []string{fmt.Sprintf(`load{zone="1"} {} of %d: 2 lack 10-11`, hostCount)}, describeInputs(t, result))
	}
}

func TestGroupsAreCoarserWhileTooManyHaveAGap(t *testing.T) {
	n := startNode(t, "", `load > 1`, `sum by (pod, zone) (load) > 1`)
	n.reader.maxGroups = 4
	writeStep := func(step int64, firstPod int) {
		for pod := firstPod; pod < 8; pod++ {
			series := labels.FromStrings("__name__", "load", "instance", fmt.Sprint(pod/4), "pod", fmt.Sprint(pod), "zone", "a")
			n.Cluster.Append(series, startTime+step*pane, 1)
		}
		n.Publish(startTime + 2*pane)
	}
	writeStep(0, 0)
	writeStep(1, 0)
	results := n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), math.MaxInt64)
	require.Equal(t, []string{`load {instance="0"} of 4: 4 lack 2-0`, `load {instance="1"} of 4: 4 lack 2-0`}, describeInputs(t, results[0]))
	require.Equal(t, []string{`load {zone="a"} of 8: 8 lack 2-0`}, describeInputs(t, results[1]))

	writeStep(2, 1)
	n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), math.MaxInt64)
	results = n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), math.MaxInt64)
	require.Equal(t, []string{`load {instance="0", pod="0", zone="a"} of 1: 1 lack 2-0`}, describeInputs(t, results[0]))
	require.Equal(t, []string{`load {pod="0", zone="a"} of 1: 1 lack 2-0`}, describeInputs(t, results[1]))
}

func TestEndedSeriesAreOverdueWithTheNextScrapeOfTheirTarget(t *testing.T) {
	n := startNode(t, "", `absent_over_time(load[1m])`, `load > 1`)
	for instance, ups := range map[string][]float64{"lagging": {1, 1, 0}, "down": {1, 1, 0, 0, 0}, "removed": {1, 1, matrix.Absent}, "changed": {1, 1, 1}} {
		for step, up := range ups {
			n.Write("up", instance, startTime+int64(step)*pane, up)
		}
		for step, load := range []float64{1, 1, matrix.Absent} {
			n.Write("load", instance, startTime+int64(step)*pane, load)
		}
	}
	n.Publish(startTime + 4*pane)
	results := n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), math.MaxInt64)
	require.Equal(t, []string{`load {} of 2: 2 lack 3-0`}, describeInputs(t, results[0]))
	require.Equal(t, []string{`load {instance="changed"} of 1: 1 lack 3-0`, `load {instance="lagging"} of 1: 1 lack 3-0`}, describeInputs(t, results[1]))
}

func TestSeriesWithOneSampleHasTheIntervalOfItsMetric(t *testing.T) {
	n := startNode(t, "", `sum(load)`, `pushed`)
	for step := range int64(6) {
		n.Write("load", "old", startTime+2*step*pane, 1)
	}
	n.Write("load", "new", startTime+3*pane, 1)
	n.Write("pushed", "new", startTime+3*pane, 1)
	n.Publish(startTime + 10*pane)
	results := n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), math.MaxInt64)
	require.Equal(t, []string{`load {} of 2: 1 lack 5-0`}, describeInputs(t, results[0]))
	require.Empty(t, describeInputs(t, results[1]))
}

func TestGapsAreGroupedByTheLabelsThatJoinsAdd(t *testing.T) {
	expected := map[string][]string{
		`sum by (node) (load{zone="1"} * on (instance) group_left (node) info)`:                                     {`load{zone="1"} {node="n0"} of 2: 2 lack 10-11`},
		`sum by (node) (max by (instance) (load{zone="1"}) * on (instance) group_right () info)`:                    {`load{zone="1"} {node="n0"} of 2: 2 lack 10-11`},
		`sum by (node) (info unless on (instance) load{zone="1"})`:                                                  {`load{zone="1"} {node="n0"} of 2: 2 lack 10-11`},
		`sum by (zone) (info * on (instance) group_left (zone) load{cpu="a"})`:                                      {`load{cpu="a"} {zone="0"} of 19: 1 lack 15-0`, `load{cpu="a"} {zone="1"} of 1: 1 lack 10-11`},
		`sum by (rack) (load{zone="1"} * on (instance) group_left (node) info * on (node) group_left (rack) racks)`: {`load{zone="1"} {rack="r0"} of 2: 2 lack 10-11`},
		`sum by (b) (label_join(label_join(load{zone="1"}, "a", "", "instance"), "b", "-", "a", "zone"))`:           {`load{zone="1"} {b="1-1"} of 2: 2 lack 10-11`},
		`sum by (node) (load{zone="1"} * on (instance) group_left (node) info{node="n1"})`:                          nil,
		// The lookup fails, because its rows are duplicates.
		`sum by (node) (load{zone="1"} * on (instance) group_left (node) label_replace(info, "instance", "1", "", ""))`: {`load{zone="1"} {} of 40: 2 lack 10-11`},
	}
	expressions := slices.Collect(maps.Keys(expected))
	n := startNode(t, "", expressions...)
	for step := range int64(21) {
		for host := range 40 {
			node := fmt.Sprint("n", host/4)
			n.Cluster.Append(labels.FromStrings("__name__", "info", "instance", fmt.Sprint(host), "node", node), startTime+step*pane, 1)
			n.Cluster.Append(labels.FromStrings("__name__", "racks", "node", node, "rack", fmt.Sprint("r", host/8)), startTime+step*pane, 1)
		}
	}
	n.writeFleet(40)
	for i, result := range n.reader.ReadInputs(t.Context(), n.GetPublished(), n.listInputRequests(), math.MaxInt64) {
		assert.Equal(t, expected[expressions[i]], describeInputs(t, result), expressions[i])
	}
}

func (n *testNode) listInputRequests() (requests []InputRequest) {
	for _, rule := range n.alerts {
		requests = append(requests, InputRequest{Rule: rule})
	}
	return requests
}

func TestLookupReadsOnlyThePartnersThatTheSelectorAllows(t *testing.T) {
	n := startNode(t, "", `sum by (node) (load{zone="1", cpu="a"} * on (zone, instance) group_left (node) label_replace(info, "node", "$1", "host", "(.+)"))`)
	stages := n.reader.getCatalog().getCondition(n.alerts[0]).groupings[0].stages
	require.Len(t, stages, 1)
	require.Equal(t, `label_replace(info{zone="1"}, "node", "$1", "host", "(.+)")`, stages[0].lookupText)
}

func TestRuleWithoutAlertsNeedsNoLookup(t *testing.T) {
	n := startNode(t, "", `sum by (node) (load{zone="1"} * on (instance) group_left (node) info)`)
	n.writeFleet(40)
	result := n.reader.ReadInputs(t.Context(), n.GetPublished(), []InputRequest{{Rule: n.alerts[0], HasNoAlerts: true}}, math.MaxInt64)[0]
	require.True(t, result.OmitsLookups)
	require.Equal(t, []string{`load{zone="1"} {} of 2: 2 lack 10-11`}, describeInputs(t, result))
}
