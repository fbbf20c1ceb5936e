package cell

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// backfill offers the newest unloaded panes as they were at a recent epoch.
func (m *historyModel) backfill() {
	unloaded, position := m.history.UnloadedSteps(), max(len(m.epochs)-1-m.random.IntN(3), 0)
	if unloaded.Count > 0 && unloaded.End() <= m.epochs[position].Watermark {
		// One pane too many on either side must be ignored.
		count := 1 + m.random.IntN(4)
		steps := matrix.Steps{Start: unloaded.End() - int64(count-1)*testPaneWidth, Interval: testPaneWidth, Count: count + m.random.IntN(2)}
		m.history.Backfill(m.epochs[position].Number, buildTable(m.t, m.spec, steps, m.points[position]))
	}
}

func TestBackfillMatchesReferenceDespiteCorrections(t *testing.T) {
	for _, spec := range testSpecs {
		t.Run(spec.Merge.String(), func(t *testing.T) {
			t.Parallel()
			random, backfilledCount := rand.New(rand.NewPCG(3, uint64(spec.Merge))), 0
			for range 60 {
				epoch := topology.Epoch{Number: 1, Watermark: 50 * testPaneWidth}
				m := &historyModel{t: t, random: random, spec: spec, epochs: []topology.Epoch{epoch}, history: NewUnloadedHistory(spec, testPaneWidth, 30, epoch)}
				m.points, m.beforeCommit = [][]point{m.generatePanes(m.history.UnloadedSteps())}, m.backfill
				for range 6 {
					unloadedCount := m.history.UnloadedSteps().Count
					m.backfill()
					backfilledCount += unloadedCount - m.history.UnloadedSteps().Count
					m.checkRecentEpochs()
					m.advance()
				}
			}
			require.Greater(t, backfilledCount, 100)
		})
	}
}

func (m *historyModel) checkRecentEpochs() {
	for position, epoch := range slices.Backward(m.epochs) {
		steps := GetRetainedSteps(testPaneWidth, 40, epoch)
		result, err := m.history.NewView(Projection{}).Read(epoch.Number, steps, getOutput(m.spec), math.MaxInt64)
		require.NoError(m.t, err)
		if result != nil {
			require.Equal(m.t, aggregatePoints(m.spec, result.Steps, 1, m.points[position], "service", "zone"), formatMatrix(m.t, result))
		}
	}
}
