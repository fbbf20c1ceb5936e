package summary

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
)

func TestWarmUpsOfOneMetricShareOneFanOut(t *testing.T) {
	c := newTestCluster(t, nil)
	var plan Plan
	for i, text := range []string{`sum by (service) (load)`, `max by (zone) (load)`, `sum(load{zone="1"})`, `sum(count_over_time(load[15s]))`} {
		plan.Placements = append(plan.Placements, NewUniformPlan(2, 20+i, compileSummary(t, text)).Placements...)
	}
	c.countOpens()
	c.maintain(plan)
	// One call measures the tables, and one loads them.
	require.Equal(t, int64(2*len(c.stores)), c.countOpens())
	c.closePanes(2)
	for i, expected := range [][]float64{{84, 92, 100}, {22, 23}, {144}, {24}} {
		requireConstant(t, c.nodes[0].readLast(plan.Placements[i].Summary, 20+i), 0, expected...)
	}
}

func TestLongWarmUpsShareEachChunk(t *testing.T) {
	c := newTestCluster(t, nil)
	c.closePanes(1300)
	var plan Plan
	for i := range 12 {
		plan.Placements = append(plan.Placements, NewUniformPlan(2, 1000+25*i, compileSummary(t, fmt.Sprintf(`sum(load + %d)`, i))).Placements...)
	}
	c.countOpens()
	c.maintain(plan)
	require.LessOrEqual(t, c.countOpens(), int64(4*2*len(c.stores)))
	for i, placement := range plan.Placements {
		requireConstant(t, c.nodes[0].readLast(placement.Summary, placement.RetainedPanes), 0, float64(276+24*i))
	}
}

func TestFailuresAndLargeTablesDoNotAffectTheirBatch(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.RebuildMemory = 1 << 20 })
	summaries := []compiler.Summary{compileSummary(t, `load`), {Local: `label_replace(load, "x", "", "y", "(")`, Merge: compiler.MergeRows}}
	for i := range 30 {
		summaries = append(summaries, compileSummary(t, fmt.Sprintf(`max(load + %d)`, i)))
	}
	c.maintain(NewUniformPlan(2, 400, summaries...))
	for i, state := range listStates(c.nodes[1]) {
		require.Equal(t, i == 1, state == StateDemoted, "summary %d", i)
	}
	require.Zero(t, c.nodes[0].readLast(summaries[0], 40).RebuiltSteps)
	for i, summary := range summaries[2:] {
		requireConstant(t, c.nodes[0].readLast(summary, 40), 0, float64(23+i))
	}
}

func TestOnlyAnExpensiveReadWaitsForItsWarmUp(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum(load)`)
	reader, owner := c.nodes[0], c.nodes[1].owner
	read := func() Result {
		return reader.Read(t.Context(), c.epoch, []Read{{Summary: summary, Steps: c.getLastSteps(10)}}, ReadOptions{MayWaitForWarmUps: true})[0]
	}
	updateOwner := func(update func()) {
		owner.mutex.Lock()
		defer owner.mutex.Unlock()
		update()
	}
	updateOwner(func() { owner.warmUpCount = maxConcurrentWarmUps }) // The summary stays queued.
	plan := NewUniformPlan(2, 10, summary)
	c.setPlan(plan)
	requireConstant(t, read(), 10, 276)

	reader.router.getNeed(c.layout, summary).rebuildCost.estimate.Store(&costEstimate{seriesCount: 1e12, createdAt: time.Now()})
	waiting := make(chan Result)
	go func() { waiting <- read() }()
	waitUntil(t, func() (isAwaited bool) {
		updateOwner(func() { isAwaited = owner.summaries[plan.Placements[0].getInstanceKey()].isAwaited })
		return isAwaited
	})
	updateOwner(func() {
		owner.warmUpCount = 0
		owner.notifyChange()
	})
	require.ErrorIs(t, (<-waiting).Err, ErrReadAgain)
	c.waitWarm()
	requireConstant(t, read(), 0, 276)
}
