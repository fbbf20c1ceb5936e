package recording

import (
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

// Every point of offset:count is in a series of its own. Those of wave start and end at different steps.
const shortLivedRules = `groups:
- name: a
  interval: 1s
  rules:
  - {record: "offset:count", expr: 'count_values("offset", consumer_offset)'}
  - {record: wave, expr: 'count_values("wave", floor(consumer_offset / 7) % 40)'}
`

const consumerCount = 20

func writeOffsets(f *rulestest.Fixture, fromSecond, toSecond int64) {
	for second := fromSecond; second < toSecond; second++ {
		for consumer := range int64(consumerCount) {
			f.Write("consumer_offset", strconv.FormatInt(consumer, 10), startTime+1000*second, float64(10_000*consumer+second))
		}
	}
}

// limitQueryMemory makes long ranges of the node's rules fail, so that they are evaluated in parts.
func (n *testNode) limitQueryMemory(bytes int64) {
	config := n.NewConfig(0)
	config.Summaries, config.Views, config.Limits.MaxMemoryBytes, config.Forwarder = n.GetCatalog(), n.GetViews(), bytes, nil
	n.Engine = query.NewEngine(config)
}

func TestShortLivedRowsAreNotJoinedAsAMatrix(t *testing.T) {
	const secondCount = 900
	f := rulestest.NewFixture(t, shortLivedRules)
	f.Publish(startTime)
	node := startNode(f)
	writeOffsets(f, 1, secondCount+1)
	f.Publish(startTime + 1000*secondCount)
	computeSeries := func(name string) ruleeval.RulePoints {
		member := node.GetRuleSet().Recordings[name].Rules[0]
		request := &pointRequest{rule: member, text: member.Text, after: startTime + 1000, through: f.Epoch().Watermark}
		node.computePoints(t.Context(), f.GetPublished(), []*pointRequest{request}, node.pointMemory.NewReservation())
		require.NoError(t, request.err)
		return request.RulePoints
	}
	whole := computeSeries("wave")
	node.limitQueryMemory(64 << 10)
	require.Equal(t, formatBits(whole), formatBits(computeSeries("wave")))

	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	points := computeSeries("offset:count")
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.Len(t, points.Series, consumerCount*secondCount)
	matrixBytes := int64(8 * consumerCount * secondCount * secondCount)
	require.Less(t, int64(after.HeapAlloc)-int64(before.HeapAlloc), matrixBytes/4)
	require.GreaterOrEqual(t, node.pointMemory.GetUsedBytes(), int64(ruleeval.SeriesBytes*len(points.Series)))
}

// formatBits makes stale markers comparable.
func formatBits(points ruleeval.RulePoints) (lines []string) {
	for _, series := range points.Series {
		for i, time := range series.Timestamps {
			lines = append(lines, series.Labels.String()+strconv.FormatInt(time, 10)+" "+strconv.FormatFloat(series.Values[i], 'g', -1, 64))
		}
	}
	return lines
}

func TestBatchOfShortLivedRowsShrinksUntilItIsStored(t *testing.T) {
	const secondCount = 1500
	f := rulestest.NewFixture(t, shortLivedRules)
	f.MemoryLimit = 4 << 20
	f.Publish(startTime)
	node := startNode(f)
	node.Advance(startTime)
	writeOffsets(f, 1, secondCount+1)
	f.Publish(startTime + 1000*secondCount)
	getBoundary := func() int64 { return node.ownedRecordings["offset:count"].boundary }
	for attempt := 0; getBoundary() < startTime+storeInterval; attempt++ {
		require.Less(t, attempt, 200+maxMarkerEpochs)
		previous := max(getBoundary(), startTime)
		f.Publish(f.Epoch().Watermark)
		node.storeFinalPoints(t.Context(), f.GetPublished())
		require.LessOrEqual(t, (getBoundary()-previous)/1000*consumerCount*ruleeval.SeriesBytes, maxEstimateError*f.MemoryLimit/storeMemoryDivisor)
	}
	require.Zero(t, f.Outcomes[store.Conflict])
	require.Equal(t, node.QueryRange(`sum(count_values("offset", consumer_offset))`), node.QueryRange(`sum(offset:count)`))
}

// Rules and their restrictions are printed and parsed again.
func TestRuleSelectsTheReplacementCharacter(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'sum by (instance) (load{instance!="a\ufffd"})'}]}]`)
	f.Publish(startTime)
	node := startNode(f)
	f.Write("load", "a\ufffd", startTime+pane, 1)
	f.Write("load", "b\ufffd", startTime+pane, 2)
	node.Advance(startTime + pane)
	for _, text := range []string{`sum(r)`, `sum(r{instance="b\ufffd"})`, `sum(sum_over_time(r{instance=~".\ufffd"}[1m]))`} {
		require.Equal(t, map[string]float64{"{}": 2}, node.QueryInstant(text), text)
	}
}
