package ingest

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

// budgetModel is a node whose corrections cost a fixed time per sample, one epoch after their admission.
type budgetModel struct {
	budget       *lateBudget
	load         CorrectionLoad
	barrier      topology.Epoch
	pendingTime  time.Duration
	oldTimestamp int64
	clock        time.Time
}

func newBudgetModel() *budgetModel {
	m := &budgetModel{barrier: topology.Epoch{Watermark: testNow}, oldTimestamp: testNow - recentLateness - 1}
	m.budget = newLateBudget(func() CorrectionLoad { return m.load }, 1)
	m.budget.now = func() time.Time { return m.clock }
	return m
}

func (m *budgetModel) admitSamples(timestamps []int64) (deferredThrough int64, isAdmitted bool) {
	counts := countLateSamples(timestamps, m.barrier.Watermark)
	if deferredThrough, isAdmitted = m.budget.checkSamples(counts, m.barrier); isAdmitted {
		m.budget.chargeSamples(counts)
	}
	return deferredThrough, isAdmitted
}

// runEpochs offers up to offeredCount old samples in each epoch, and returns the admitted counts.
func (m *budgetModel) runEpochs(epochCount, offeredCount int, cost time.Duration) (counts []int) {
	write := slices.Repeat([]int64{m.oldTimestamp}, 125)
	for range epochCount {
		m.barrier.Number++
		count := 0
		for ; count < offeredCount; count += len(write) {
			m.clock = m.clock.Add(pacingPeriod)
			if _, isAdmitted := m.admitSamples(write); !isAdmitted {
				break
			}
		}
		m.load.BusyTime += m.pendingTime
		m.pendingTime, counts = time.Duration(count)*cost, append(counts, count)
	}
	return counts
}

func TestLateLimitFollowsTheCostOfCorrections(t *testing.T) {
	const unlimited = 1 << 30
	m := newBudgetModel()
	require.Equal(t, []int{20_000, 20_000, 60_000, 60_000, 100_000, 100_000, 100_000}, m.runEpochs(7, unlimited, 3*time.Microsecond))
	require.Equal(t, []int{100_000, 100_000, 5000, 5000, 5000}, m.runEpochs(5, unlimited, 60*time.Microsecond))
	require.Equal(t, []int{5000, 5000, 625, 625}, m.runEpochs(4, unlimited, time.Second))
	require.Equal(t, 320_000, slices.Max(m.runEpochs(20, unlimited, 0)))

	m.runEpochs(2, 125, 0)
	require.Equal(t, []int{20_000}, m.runEpochs(1, unlimited, 0), "a new burst starts at the initial limit")
	m.barrier.Number += 100
	require.Equal(t, []int{20_000, 20_000}, m.runEpochs(2, unlimited, 0), "also after epochs with no late sample")
	m.load.IsBehind = true
	require.Equal(t, []int{0, 0}, m.runEpochs(2, unlimited, 0))
}

func TestEachClassOfLateSamplesHasItsOwnLimit(t *testing.T) {
	m := newBudgetModel()
	m.runEpochs(1, 1<<30, 0)
	requireDeferred := func(expectedThrough int64, timestamps ...int64) {
		t.Helper()
		deferredThrough, isAdmitted := m.admitSamples(timestamps)
		require.Equal(t, expectedThrough == 0, isAdmitted)
		require.Equal(t, expectedThrough, deferredThrough)
	}
	requireDeferred(m.oldTimestamp, testNow+1, testNow, m.oldTimestamp)
	requireDeferred(0, slices.Repeat([]int64{m.oldTimestamp + 1}, 79_999)...)
	requireDeferred(0, testNow, testNow)
	requireDeferred(testNow, testNow+1, testNow)
	requireDeferred(0, testNow+1, testNow-topology.MaxLateness-1)

	for _, expected := range []bool{true, false} {
		_, hasRoom := m.budget.checkSamples(lateCounts{mixed: 80_000}, m.barrier)
		require.Equal(t, expected, hasRoom)
		m.budget.chargeSamples(lateCounts{mixed: 80_000})
	}
}

func TestOldSamplesAreSpreadOverTheEpoch(t *testing.T) {
	m := newBudgetModel()
	m.barrier.Number++
	write := slices.Repeat([]int64{m.oldTimestamp}, 125)
	countAdmitted := func() (count int) {
		for ; ; count += len(write) {
			if _, isAdmitted := m.admitSamples(write); !isAdmitted {
				return count
			}
		}
	}
	require.Equal(t, 20_000/8+125, countAdmitted())
	m.clock = m.clock.Add(pacingPeriod / 10)
	require.Equal(t, 20_000/10, countAdmitted())
	_, isAdmitted := m.admitSamples([]int64{testNow})
	require.True(t, isAdmitted, "a recent sample is not paced")
}
