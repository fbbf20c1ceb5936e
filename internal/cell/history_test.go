package cell

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/topology"
)

// historyModel drives a History and keeps the points of every epoch.
type historyModel struct {
	t       *testing.T
	random  *rand.Rand
	spec    Spec
	history *History
	epochs  []topology.Epoch
	points  [][]point
	// beforeCommit, if set, runs between Prepare and Commit.
	beforeCommit func()
}

// drawSeries returns the index of a series that is active at time. The set
// of active series drifts, so that groups are created and die.
func drawSeries(random *rand.Rand, time int64) int { return int(time/testPaneWidth) + random.IntN(20) }

func (m *historyModel) generatePanes(steps matrix.Steps) (points []point) {
	for step := range steps.Count {
		seen := map[int]bool{}
		for range 30 {
			if series := drawSeries(m.random, steps.Time(step)); !seen[series] {
				seen[series] = true
				points = append(points, point{newSeries(series), steps.Time(step), generateValue(m.random)})
			}
		}
	}
	return points
}

// correctPoints changes, removes and creates some points in held.
func (m *historyModel) correctPoints(points []point, held matrix.Steps) (corrected, retracted, added []point) {
	corrected = slices.DeleteFunc(slices.Clone(points), func(p point) bool { return p.time < held.Start })
	for range m.random.IntN(3) * min(held.Count, 10) {
		time := held.Time(m.random.IntN(held.Count))
		changed := point{newSeries(drawSeries(m.random, time) + m.random.IntN(2)*10), time, generateValue(m.random)}
		isSame := func(p point) bool { return p.series == changed.series && p.time == time }
		if slices.ContainsFunc(added, isSame) {
			continue
		}
		if index := slices.IndexFunc(corrected, isSame); index >= 0 {
			retracted = append(retracted, corrected[index])
			corrected = slices.Delete(corrected, index, index+1)
		}
		if m.random.IntN(3) > 0 {
			corrected, added = append(corrected, changed), append(added, changed)
		}
	}
	return corrected, retracted, added
}

func (m *historyModel) advance() {
	last := m.epochs[len(m.epochs)-1]
	paneCount := []int64{0, 0, 0, 1, 1, 1, 1, 2, 3, 5, 12, 13}[m.random.IntN(12)]
	target := topology.Epoch{Number: last.Number + 1 + m.random.Uint64N(2), Watermark: last.Watermark + paneCount*testPaneWidth}
	held, appended := m.history.SplitSteps(target)
	points, retracted, added := m.correctPoints(m.points[len(m.points)-1], held)
	points = append(points, m.generatePanes(appended)...)
	delta := Delta{Appended: buildTable(m.t, m.spec, appended, points)}
	for i, steps := range SplitCorrectionSteps(held) {
		if len(retracted) > 0 && steps.Count > 0 {
			delta.Corrections[i].Removed = buildTable(m.t, m.spec, steps, retracted)
		}
		if len(added) > 0 && steps.Count > 0 {
			delta.Corrections[i].Added = buildTable(m.t, m.spec, steps, added)
		}
	}
	update := m.history.Prepare(target, delta)
	if groups, steps := update.ListDirty(); len(groups) > 0 {
		require.Contains(m.t, []Merge{Min, Max, TopK, BottomK}, m.spec.Merge)
		update.Repair(buildTable(m.t, m.spec, steps, points))
	}
	if m.beforeCommit != nil {
		m.beforeCommit()
	}
	m.history.Commit(update)
	m.epochs, m.points = append(m.epochs, target), append(m.points, points)
}

// checkRead compares a random projection at a recent epoch with the reference.
func (m *historyModel) checkRead() {
	position := max(len(m.epochs)-1-m.random.IntN(minVersions), 0)
	epoch, points, spec := m.epochs[position], m.points[position], m.spec
	projection, grouping := Projection{Panes: 1}, []string{"service", "zone"}
	if m.random.IntN(2) == 0 {
		service := strconv.Itoa(drawSeries(m.random, epoch.Watermark) / 8)
		matcher := labels.MustNewMatcher(labels.MatchType(m.random.IntN(4)), "service", service)
		projection.Filter = []*labels.Matcher{matcher, labels.MustNewMatcher(labels.MatchEqual, "missing", "")}[:1+m.random.IntN(2)]
		points = slices.DeleteFunc(slices.Clone(points), func(p point) bool { return !matcher.Matches(p.series.Get("service")) })
	}
	if spec.Merge != Rows && m.random.IntN(2) == 0 {
		projection.Regroup, projection.Without, projection.Grouping, grouping = true, true, []string{"service"}, []string{"zone"}
	}
	if spec.K > 0 {
		projection.K = 1 + m.random.IntN(spec.K)
		spec.K = projection.K
	} else if spec.Merge != Rows {
		projection.Panes = []int{1, 2, 7}[m.random.IntN(3)]
	}
	steps := matrix.Steps{Start: epoch.Watermark - 18*testPaneWidth, Interval: (1 + m.random.Int64N(3)) * testPaneWidth, Count: 20}
	result, err := m.history.NewView(projection).Read(epoch.Number, steps, getOutput(spec), math.MaxInt64)
	require.NoError(m.t, err)
	if position == len(m.epochs)-1 {
		require.Equal(m.t, epoch.Watermark, result.Steps.End())
	}
	if result != nil {
		require.Equal(m.t, aggregatePoints(spec, result.Steps, projection.Panes, points, grouping...), formatMatrix(m.t, result))
	}
}

func TestHistoryMatchesReferenceAtRecentEpochs(t *testing.T) {
	for _, spec := range testSpecs {
		t.Run(spec.Merge.String(), func(t *testing.T) {
			t.Parallel()
			epoch := topology.Epoch{Number: 1, Watermark: 3 * testPaneWidth}
			m := &historyModel{t: t, random: rand.New(rand.NewPCG(2, uint64(spec.Merge))), spec: spec, epochs: []topology.Epoch{epoch}}
			m.history = NewHistory(spec, testPaneWidth, 12, epoch)
			m.points = [][]point{m.generatePanes(m.history.Steps())}
			m.history.Load(buildTable(t, spec, m.history.Steps(), m.points[0]))
			for range 200 {
				m.advance()
				for range 3 {
					m.checkRead()
				}
				require.LessOrEqual(t, m.history.GroupCount(), 60, "dead groups must leave memory")
			}
			_, exported := m.history.Export(math.MaxInt, math.MaxInt64)
			result, err := exported.Finalize(getOutput(spec))
			require.NoError(t, err)
			require.Equal(t, aggregatePoints(spec, m.history.Steps(), 1, m.points[len(m.points)-1], "service", "zone"), formatMatrix(t, result))
		})
	}
}

func TestHistoryOfManyPagesMatchesReference(t *testing.T) {
	for _, spec := range testSpecs {
		epoch := topology.Epoch{Number: 1, Watermark: 3 * testPaneWidth}
		m := &historyModel{t: t, random: rand.New(rand.NewPCG(3, uint64(spec.Merge))), spec: spec, epochs: []topology.Epoch{epoch}}
		m.history = NewHistory(spec, testPaneWidth, 12, epoch)
		m.history.cells.pageShift = 1
		m.points = [][]point{m.generatePanes(m.history.Steps())}
		m.history.Load(buildTable(t, spec, m.history.Steps(), m.points[0]))
		for range 40 {
			m.advance()
			m.checkRead()
		}
		require.Greater(t, len(m.history.cells.pages), 2)
	}
}

func TestCorrectionIsDirtyOnlyIfTheExtremeIsUnknown(t *testing.T) {
	epoch := topology.Epoch{Number: 1, Watermark: testPaneWidth}
	values := []float64{1, 5, 9}
	for _, test := range []struct {
		name        string
		spec        Spec
		series      int
		replacement float64
		isDirty     bool
	}{
		{"max, other series falls", Spec{Merge: Max}, 1, 0, false},
		{"max, extreme rises", Spec{Merge: Max}, 2, 10, false},
		{"max, extreme falls", Spec{Merge: Max}, 2, 8, true},
		{"min, extreme rises", Spec{Merge: Min}, 0, 2, true},
		{"topk, non-member falls", Spec{TopK, 2}, 0, 0, false},
		{"topk, member stays above the last", Spec{TopK, 2}, 2, 6, false},
		{"topk, member falls below the last", Spec{TopK, 2}, 2, 4, true},
		{"topk, cell is not full", Spec{TopK, 4}, 2, 0, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := NewHistory(test.spec, testPaneWidth, 1, epoch)
			build := func(series int, value float64) *Table {
				return buildTable(t, test.spec, history.Steps(), []point{{newSeries(2 * series), epoch.Watermark, value}})
			}
			for series, value := range values {
				history.Load(build(series, value))
			}
			delta := Delta{Corrections: Corrections{{build(test.series, values[test.series]), build(test.series, test.replacement)}}}
			groups, _ := history.Prepare(topology.Epoch{Number: 2, Watermark: epoch.Watermark}, delta).ListDirty()
			require.Equal(t, test.isDirty, len(groups) > 0)
		})
	}
}

// newPanelTable returns 300 services of 12 buckets each.
func newPanelTable(steps matrix.Steps) *Table {
	random := rand.New(rand.NewPCG(3, 3))
	table := NewTable(Spec{Merge: Sum}, steps)
	for group := range 3600 {
		table.AppendGroups(labels.FromStrings("le", strconv.Itoa(group%12), "service", strconv.Itoa(group/12), "tier", strconv.Itoa(group/12%6)))
		for step := range 3 * steps.Count {
			table.Add(group, step/3, random.Float64())
		}
	}
	return table
}

// BenchmarkHistory rotates over 16 summaries, so that the cells are not in cache.
func BenchmarkHistory(b *testing.B) {
	epoch := topology.Epoch{Number: 1, Watermark: 1000 * testPaneWidth}
	histories := make([]*History, 16)
	for i := range histories {
		histories[i] = NewHistory(Spec{Merge: Sum}, testPaneWidth, 241, epoch)
		histories[i].Load(newPanelTable(histories[i].Steps()))
	}
	steps, tier := histories[0].Steps(), []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "tier", "1")}
	for name, projection := range map[string]Projection{
		"Read12":      {Filter: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "service", "7")}},
		"Read600":     {Filter: tier},
		"RollUp600":   {Filter: tier, Regroup: true, Grouping: []string{"le"}},
		"Window20x12": {Filter: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "service", "7")}, Panes: 20},
	} {
		b.Run(name, func(b *testing.B) {
			var views []*View
			for _, history := range histories {
				views = append(views, history.NewView(projection))
			}
			for i := 0; b.Loop(); i++ {
				_, _ = views[i%len(views)].Read(1, steps, Output{}, math.MaxInt64)
			}
		})
	}
	b.Run("AppendPane", func(b *testing.B) {
		pane := newPanelTable(steps.Slice(0, 1))
		for i := 0; b.Loop(); i++ {
			history := histories[i%len(histories)]
			target := topology.Epoch{Number: history.Epoch().Number + 1, Watermark: history.Epoch().Watermark + testPaneWidth}
			pane.steps.Start = target.Watermark
			history.Commit(history.Prepare(target, Delta{Appended: pane}))
		}
	})
}
