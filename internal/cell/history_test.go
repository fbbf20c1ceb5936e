package cell

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// historyModel drives a History and keeps the points of every epoch.
type historyModel struct {
	t       *testing.T
	random  *rand.Rand
	spec    Spec
	history *History
	epochs  []topology.Epoch
	points  [][]point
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
	held, appended := m.history.SplitSteps(target, 12*testPaneWidth)
	points, retracted, added := m.correctPoints(m.points[len(m.points)-1], held)
	points = append(points, m.generatePanes(appended)...)
	delta := Delta{Watched: held, Appended: buildTable(m.t, m.spec, appended, points)}
	for i, steps := range SplitCorrectionSteps(held) {
		if len(retracted) > 0 && steps.Count > 0 {
			delta.Corrections[i].Removed = buildTable(m.t, m.spec, steps, retracted)
		}
		if len(added) > 0 && steps.Count > 0 {
			delta.Corrections[i].Added = buildTable(m.t, m.spec, steps, added)
		}
	}
	if m.random.IntN(8) == 0 {
		delta.Corrections, delta.Recomputed = Corrections{}, buildTable(m.t, m.spec, held, points)
	}
	update := m.history.Prepare(target, delta)
	if groups, steps := update.ListDirty(); len(groups) > 0 {
		require.Contains(m.t, []Merge{Min, Max, TopK, BottomK}, m.spec.Merge)
		update.Repair(buildTable(m.t, m.spec, steps, points))
	}
	if m.random.IntN(10) == 0 {
		m.history.DropPanesBefore(last.Watermark - m.random.Int64N(12)*testPaneWidth)
	}
	m.history.Commit(update)
	m.epochs, m.points = append(m.epochs, target), append(m.points, points)
	if m.random.IntN(4) == 0 {
		first := m.random.IntN(held.Count)
		other := NewHistory(m.spec, testPaneWidth, m.random.IntN(50), target)
		other.Load(buildTable(m.t, m.spec, held.Slice(first, first+1+m.random.IntN(held.Count-first)), points), target.Number)
		m.history.Absorb(other)
	}
}

// checkChanges applies the changes since an earlier epoch to the points of that epoch.
func (m *historyModel) checkChanges() (validCount int) {
	last := len(m.epochs) - 1
	first := max(last-m.random.IntN(5), 0)
	steps := GetPanes(m.epochs[first].Watermark-5*testPaneWidth, m.epochs[first].Watermark, testPaneWidth)
	validCount, changed := m.history.NewView(Projection{}).ReadChangedRows(m.epochs[first].Number, m.epochs[first].Number, m.epochs[last].Number, steps, getOutput(m.spec))
	steps.Count = validCount
	kept := slices.DeleteFunc(slices.Clone(m.points[first]), func(p point) bool {
		return changed != nil && p.time >= changed.Steps.Start && slices.Contains(changed.Labels, getGroup(m.spec, p.series, "service", "zone"))
	})
	actual := aggregatePoints(m.spec, steps, 1, kept, "service", "zone")
	if changed != nil {
		actual = append(actual, formatMatrix(m.t, changed.SortRows())...)
		slices.Sort(actual)
	}
	require.Equal(m.t, aggregatePoints(m.spec, steps, 1, m.points[last], "service", "zone"), actual)
	return validCount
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
	steps = steps.Slice(m.random.IntN(2)*(steps.CountThrough(epoch.Watermark)-3), steps.Count)
	result, err := m.history.NewView(projection).Read(epoch.Number, steps, getOutput(spec), math.MaxInt64)
	require.NoError(m.t, err)
	if position == len(m.epochs)-1 && projection.Panes == 1 {
		require.Equal(m.t, epoch.Watermark, result.Steps.End())
	}
	if result != nil {
		require.Equal(m.t, aggregatePoints(spec, result.Steps, projection.Panes, points, grouping...), formatMatrix(m.t, result))
	}
}

// checkEncoding compares the newest panes of a recent epoch with the reference.
func (m *historyModel) checkEncoding() {
	position := max(len(m.epochs)-1-m.random.IntN(minVersions), 0)
	epoch := m.epochs[position]
	panes := GetPanes(epoch.Watermark-m.random.Int64N(6)*testPaneWidth, epoch.Watermark, testPaneWidth)
	var encoder wire.Encoder
	if !m.history.EncodePanes(&encoder, epoch.Number, panes) {
		require.False(m.t, position == len(m.epochs)-1 && panes.Count == 1, "the newest pane is always held")
		return
	}
	decoder := wire.NewDecoder(encoder.Bytes)
	table := DecodeTable(decoder)
	require.NoError(m.t, decoder.Finish())
	result, err := table.Finalize(getOutput(m.spec))
	require.NoError(m.t, err)
	require.Equal(m.t, aggregatePoints(m.spec, panes, 1, m.points[position], "service", "zone"), formatMatrix(m.t, result))
}

func TestHistoryMatchesReferenceAtRecentEpochs(t *testing.T) {
	for _, spec := range testSpecs {
		for _, expectedPanes := range []int{1, 30} {
			t.Run(spec.Merge.String(), func(t *testing.T) {
				t.Parallel()
				epoch := topology.Epoch{Number: 1, Watermark: 3 * testPaneWidth}
				panes := GetPanes(-8*testPaneWidth, epoch.Watermark, testPaneWidth)
				m := &historyModel{t: t, random: rand.New(rand.NewPCG(uint64(expectedPanes), uint64(spec.Merge))), spec: spec, epochs: []topology.Epoch{epoch}}
				m.history, m.points = NewHistory(spec, testPaneWidth, expectedPanes, epoch), [][]point{m.generatePanes(panes)}
				m.history.Load(buildTable(t, spec, panes, m.points[0]), epoch.Number)
				confirmedSteps := 0
				for range 200 {
					m.advance()
					for range 3 {
						m.checkRead()
					}
					m.checkEncoding()
					confirmedSteps += m.checkChanges()
				}
				require.Greater(t, confirmedSteps, 100, "the check of changes must not be vacuous")
			})
		}
	}
}

func TestGapThatAnUpdateSpansIsCountedOnceWhenLoaded(t *testing.T) {
	panes := matrix.Steps{Interval: testPaneWidth, Count: 13}
	for _, spec := range testSpecs {
		for seed := range uint64(100) {
			epoch := topology.Epoch{Number: 1, Watermark: panes.End()}
			m := &historyModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), spec: spec, epochs: []topology.Epoch{epoch}}
			m.history, m.points = NewHistory(spec, testPaneWidth, m.random.IntN(200), epoch), [][]point{m.generatePanes(panes)}
			for pane := panes.Count - 1; pane >= 0; pane -= 1 + m.random.IntN(3) {
				m.history.Load(buildTable(t, spec, panes.Slice(pane, pane+1), m.points[0]), epoch.Number)
			}
			m.advance()
			target := m.epochs[1]
			steps := GetPanes(target.Watermark-panes.End(), target.Watermark, testPaneWidth)
			m.history.Load(buildTable(t, spec, steps, m.points[1]), target.Number)
			result, err := m.history.NewView(Projection{}).Read(target.Number, steps, getOutput(spec), math.MaxInt64)
			require.NoError(t, err)
			require.Equal(t, aggregatePoints(spec, steps, 1, m.points[1], "service", "zone"), formatMatrix(t, result), "%s, seed %d", spec.Merge, seed)
		}
	}
}

func TestShortLivedGroupsTakeCellsOnlyInTheirTiles(t *testing.T) {
	const paneCount, groupsPerPane = 256, 10
	panes := matrix.Steps{Interval: testPaneWidth, Count: paneCount}
	table := NewTable(Spec{Merge: Sum}, panes)
	for group := range paneCount * groupsPerPane {
		table.Add(table.AppendGroups(newSeries(group)), group/groupsPerPane, 1)
	}
	history := NewHistory(table.spec, testPaneWidth, paneCount, topology.Epoch{Number: 1, Watermark: panes.End()})
	history.Load(table, 1)
	bytes, _ := history.Bytes()
	require.Less(t, bytes, table.Bytes()/5)

	history.DropPanesBefore(panes.Time(paneCount - maxTilePanes))
	require.Len(t, history.numbers, maxTilePanes*groupsPerPane)
	result, err := history.NewView(Projection{Regroup: true}).Read(1, panes, Output{}, math.MaxInt64)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]float64{groupsPerPane}, maxTilePanes), result.Values)
}

func TestRebaseKeepsOnlyValidPanesThroughTheWatermark(t *testing.T) {
	panes := matrix.Steps{Start: 7, Interval: testPaneWidth, Count: 12}
	history := GetGrid(panes).NewHistory(Spec{Merge: Sum}, 10, topology.Epoch{Number: 4})
	history.Load(NewTable(Spec{Merge: Sum}, panes), 4)
	history.Rebase(topology.Epoch{Number: 9, Watermark: panes.Time(10)}, func(time int64) bool { return time != panes.Time(3) })
	require.Equal(t, []matrix.Steps{panes.Slice(0, 3), panes.Slice(4, 11)}, history.ListPanes())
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
			history, panes := NewHistory(test.spec, testPaneWidth, 1, epoch), GetPanes(epoch.Watermark, epoch.Watermark, testPaneWidth)
			build := func(series int, value float64) *Table {
				return buildTable(t, test.spec, panes, []point{{newSeries(2 * series), epoch.Watermark, value}})
			}
			table := NewTable(test.spec, panes)
			for series, value := range values {
				table.Merge(build(series, value))
			}
			history.Load(table, epoch.Number)
			delta := Delta{Watched: panes, Corrections: Corrections{{build(test.series, values[test.series]), build(test.series, test.replacement)}}}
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
	histories, steps := make([]*History, 16), GetPanes(760*testPaneWidth, epoch.Watermark, testPaneWidth)
	for i := range histories {
		histories[i] = NewHistory(Spec{Merge: Sum}, testPaneWidth, 241, epoch)
		histories[i].Load(newPanelTable(steps), epoch.Number)
	}
	tier := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "tier", "1")}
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
			watched, _ := history.SplitSteps(target, 240*testPaneWidth)
			history.Commit(history.Prepare(target, Delta{Watched: watched, Appended: pane}))
		}
	})
}

func TestHistoryCountsTheCopiesOfLongLabels(t *testing.T) {
	const groupCount, labelLength = 1000, 1000
	panes := matrix.Steps{Start: testPaneWidth, Interval: testPaneWidth, Count: 1}
	dictionary := NewDictionary()
	numbers := dictionary.numberGroups(groupCount, func(index int) labelset.Set {
		return labelset.FromLabels(labels.FromStrings("id", fmt.Sprintf("%0*d", labelLength, index)))
	})
	history := NewHistory(Spec{Merge: Count}, testPaneWidth, 1, topology.Epoch{Number: 1, Watermark: panes.End()})
	history.setNumbers(dictionary, numbers)
	require.Greater(t, history.MeasureSize().Groups, 3*groupCount*labelLength)
}

func TestMeasuredDictionaryReleasesItsHistories(t *testing.T) {
	dictionary := NewDictionary()
	dictionary.numberGroups(1, func(int) labelset.Set { return labelset.FromLabels(labels.FromStrings("id", "1")) })
	history := NewHistory(Spec{Merge: Count}, testPaneWidth, 1, topology.Epoch{})
	history.adoptDictionary(dictionary)
	require.Zero(t, dictionary.GetUnsharedBytes())
	runtime.KeepAlive(history)

	ballast := make([]*int, 4<<20) // It gives each collection a long marking phase.
	go func() {
		for t.Context().Err() == nil {
			dictionary.GetUnsharedBytes()
		}
	}()
	runtime.GC()
	runtime.GC()
	require.Eventually(t, func() bool { return dictionary.GetUnsharedBytes() > 0 }, time.Minute, time.Millisecond)
	runtime.KeepAlive(ballast)
}
