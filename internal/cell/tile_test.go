package cell

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// buildDenseTable returns a table in which each cell has termCount terms.
func buildDenseTable(merge Merge, groupCount int, steps matrix.Steps, termCount int, getValue func(group, step int) float64) *Table {
	table := NewTable(Spec{Merge: merge}, steps)
	for group := range groupCount {
		table.AppendGroups(newSeries(group))
		for term := range termCount * steps.Count {
			table.Add(group, term/termCount, getValue(group, term/termCount))
		}
	}
	return table
}

func TestRowsTakeTheSmallestForm(t *testing.T) {
	const groupCount, paneCount = 1000, 256
	random, panes := rand.New(rand.NewPCG(2, 2)), matrix.Steps{Interval: testPaneWidth, Count: paneCount}
	getConstant, getRandom := func(group, _ int) float64 { return float64(group) }, func(int, int) float64 { return 1 + random.Float64() }
	for name, test := range map[string]struct {
		merge        Merge
		termCount    int
		getValue     func(group, step int) float64
		bytesPerCell float64
	}{
		"constant maximum":   {Max, 2, getConstant, 0.5},
		"constant large sum": {Sum, 40, getConstant, 0.5},
		"sizes in pages":     {Max, 1, func(int, int) float64 { return 4096 * float64(random.IntN(1<<20)) }, 4.5},
		"varying rows":       {Rows, 1, getRandom, 8.5},
		"small sum":          {Sum, 3, getRandom, 12.5},
		"large sum":          {Sum, 40, getRandom, 20.5},
	} {
		table := buildDenseTable(test.merge, groupCount, panes, test.termCount, test.getValue)
		history := NewHistory(table.spec, testPaneWidth, paneCount, topology.Epoch{Number: 1, Watermark: panes.End()})
		history.Load(table, 1)
		require.InEpsilon(t, test.bytesPerCell, float64(history.MeasureSize().Cells)/(groupCount*paneCount), 0.25, name)
		for _, output := range []Output{{}, {Function: OutputMean}, {Function: OutputCount}} {
			expected, err := table.Finalize(output)
			require.NoError(t, err)
			actual, err := history.NewView(Projection{}).Read(1, panes, output, math.MaxInt64)
			require.NoError(t, err)
			require.Equal(t, expected.Values, actual.Values, name)
		}
	}
}

func TestPackedSumsStayExactInARollUp(t *testing.T) {
	panes := matrix.Steps{Interval: testPaneWidth, Count: 3}
	table := NewTable(Spec{Merge: Sum}, panes)
	first, residuals := table.AppendGroups(newSeries(0), newSeries(1)), []float64{3, 0.1, 1e-300}
	for step, residual := range residuals {
		table.Add(first, step, 1e100)
		table.Add(first, step, residual)
		table.Add(first+1, step, -1e100)
	}
	history := NewHistory(table.spec, testPaneWidth, 256, topology.Epoch{Number: 1, Watermark: panes.End()})
	converted := history.dictionary.convertTable(table)
	for step := range residuals {
		history.addPanes(converted, panes.Slice(step, step+1), 1, false)
		result, err := history.NewView(Projection{Regroup: true}).Read(1, panes, Output{}, math.MaxInt64)
		require.NoError(t, err)
		require.Equal(t, residuals[:step+1], result.Values)
	}
}

func TestRecomputationReportsOnlyTheGroupsThatDiffer(t *testing.T) {
	panes := matrix.Steps{Interval: testPaneWidth, Count: 8}
	history := NewHistory(Spec{Merge: Max}, testPaneWidth, panes.Count, topology.Epoch{Number: 1, Watermark: panes.End()})
	getValue := func(group, step int) float64 { return float64(group * step) }
	history.Load(buildDenseTable(Max, 10, panes, 1, getValue), 1)
	recomputed := buildDenseTable(Max, 9, panes, 1, getValue)
	recomputed.Add(1, 5, 100)
	history.Commit(history.Prepare(topology.Epoch{Number: 2, Watermark: panes.End()}, Delta{Watched: panes, Recomputed: recomputed}))
	validCount, changed := history.NewView(Projection{}).ReadChangedRows(1, 1, 2, panes, Output{})
	require.Equal(t, panes.Count, validCount)
	require.Equal(t, []labels.Labels{newSeries(1), newSeries(9)}, changed.Labels)
	require.Equal(t, []float64{0, 1, 2, 3, 4, 100, 6, 7}, changed.Row(0))
	require.True(t, changed.IsRowEmpty(1))
}

func TestStepsFromASkippedEpochAreNotConfirmed(t *testing.T) {
	panes := matrix.Steps{Interval: testPaneWidth, Count: 8}
	history := NewHistory(Spec{Merge: Max}, testPaneWidth, panes.Count, topology.Epoch{Number: 1, Watermark: panes.End()})
	history.Load(buildDenseTable(Max, 1, panes, 1, func(int, int) float64 { return 1 }), 1)
	for _, number := range []uint64{2, 5, 6} {
		history.Commit(history.Prepare(topology.Epoch{Number: number, Watermark: panes.End()}, Delta{Watched: panes}))
	}
	for held, expected := range map[[2]uint64]int{{1, 2}: panes.Count, {5, 5}: panes.Count, {3, 3}: 0, {1, 4}: 0, {4, 5}: 0} {
		validCount, _ := history.NewView(Projection{}).ReadChangedRows(held[0], held[1], 6, panes, Output{})
		require.Equal(t, expected, validCount, held)
	}
}

func TestEmptyPanesTakeNoMemoryPerGroup(t *testing.T) {
	const groupCount = 100_000
	panes := matrix.Steps{Interval: testPaneWidth, Count: 129}
	epoch := topology.Epoch{Number: 1, Watermark: panes.End()}
	full, empty := NewHistory(Spec{Merge: Max}, testPaneWidth, panes.Count, epoch), NewHistory(Spec{Merge: Max}, testPaneWidth, panes.Count, epoch)
	full.Load(buildDenseTable(Max, groupCount, panes.Slice(128, 129), 1, func(int, int) float64 { return 1 }), 1)
	empty.Load(full.dictionary.convertTable(NewTable(Spec{Merge: Max}, panes.Slice(0, 128))), 1)
	require.Same(t, full.dictionary, empty.dictionary)
	require.Zero(t, len(empty.groupsByNumber))
	cellBytes := full.MeasureSize().Cells
	full.Absorb(empty)
	require.Equal(t, []matrix.Steps{panes}, full.ListPanes())
	require.Less(t, full.MeasureSize().Cells-cellBytes, groupCount)
}

// Each read and encoding is long enough to yield several times, and writes come in between.
func TestReadsAndEncodingsKeepTheirEpochWhileWritesContinue(t *testing.T) {
	const groupCount, paneCount, lastEpoch = 4000, 32, 40
	panes := matrix.Steps{Interval: testPaneWidth, Count: paneCount}
	// Each epoch changes, removes and adds some groups, and changes the form of others.
	buildCells := func(epoch uint64, steps matrix.Steps) *Table {
		return buildDenseTable(Rows, groupCount, steps, 1, func(group, step int) float64 {
			version := (int(epoch) + group) / 8
			return []float64{matrix.Absent, float64(version), float64(version + step), float64(version+step) / 3}[(version+group)%4]
		})
	}
	expected := map[uint64]*matrix.Matrix{}
	for epoch := uint64(1); epoch <= lastEpoch; epoch++ {
		expected[epoch], _ = buildCells(epoch, panes).Finalize(Output{})
	}
	history := NewHistory(Spec{Merge: Rows}, testPaneWidth, paneCount, topology.Epoch{Number: 1, Watermark: panes.End()})
	history.Load(buildCells(1, panes), 1)
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() {
		for epoch := uint64(2); epoch <= lastEpoch; epoch++ {
			history.Commit(history.Prepare(topology.Epoch{Number: epoch, Watermark: panes.End()}, Delta{Watched: panes, Recomputed: buildCells(epoch, panes)}))
			if epoch%4 == 0 {
				history.DropPanesBefore(panes.Time(10))
				history.Load(buildCells(epoch, panes), epoch)
			}
		}
	})
	requireEqual := func(expected, actual *matrix.Matrix) {
		require.True(t, slices.Equal(expected.Labels, actual.Labels) && slices.EqualFunc(expected.Values, actual.Values, func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }))
	}
	for isFinal := false; !isFinal; {
		epoch := history.Epoch().Number
		result, err := history.NewView(Projection{}).Read(epoch, panes, Output{}, math.MaxInt64)
		require.NoError(t, err)
		if result != nil {
			requireEqual(expected[epoch].SelectSteps(result.Steps), result)
		}
		var encoder wire.Encoder
		if history.EncodePanes(&encoder, epoch, panes) {
			decoded, err := DecodeTable(wire.NewDecoder(encoder.Bytes)).Finalize(Output{})
			require.NoError(t, err)
			requireEqual(expected[epoch], decoded)
			isFinal = epoch == lastEpoch
		}
	}
}

func TestUnorderedPartsConcatenateWithAnyNumberings(t *testing.T) {
	steps, random := matrix.Steps{Interval: testPaneWidth, Count: 3}, rand.New(rand.NewPCG(4, 4))
	for range 100 {
		dictionaries, output := []*Dictionary{NewDictionary(), NewDictionary()}, Output{IsUnordered: true, DefersLabels: random.IntN(2) == 0}
		dictionaries[0].labels.Share()
		var parts, sortedParts []*matrix.Matrix
		for step := range steps.Count {
			table := NewTable(Spec{Merge: Max}, steps.Slice(step, step+1))
			for _, series := range random.Perm(10)[:random.IntN(10)] {
				table.Add(table.AppendGroups(newSeries(series)), 0, random.Float64())
			}
			sorted, _ := table.Finalize(Output{})
			if index := random.IntN(6) - 3; index < len(dictionaries) {
				table = dictionaries[max(index, 0)].convertTable(table)
			}
			part, _ := table.Finalize(output)
			parts, sortedParts = append(parts, part), append(sortedParts, sorted)
		}
		result := Concatenate(steps, parts, output)
		require.Equal(t, output.DefersLabels, result.GetDeferredSet != nil)
		require.Equal(t, formatMatrix(t, matrix.Concatenate(steps, sortedParts)), formatMatrix(t, result.SortRows()))
	}
}
