package cell

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/sketch"
	"panedb/internal/wire"
)

const testPaneWidth = 15_000

// point is one value of one series.
type point struct {
	series labels.Labels
	time   int64
	value  float64
}

var testSpecs = []Spec{{Merge: Rows}, {Merge: Sum}, {Merge: Count}, {Merge: Min}, {Merge: Max}, {TopK, 3}, {BottomK, 2}, {Merge: Sketch}}

func newSeries(index int) labels.Labels {
	return labels.FromStrings("instance", strconv.Itoa(index), "service", strconv.Itoa(index/8), "zone", strconv.Itoa(index%2))
}

func generateValue(random *rand.Rand) float64 {
	special := []float64{math.NaN(), math.Inf(1), math.Inf(-1), 0, math.Copysign(0, -1), 1e100, -1e100, 1e-60}
	switch random.IntN(10) {
	case 0:
		return special[random.IntN(len(special))]
	case 1, 2, 3:
		return float64(random.IntN(3))
	}
	return random.NormFloat64()
}

func getGroup(spec Spec, series labels.Labels, grouping ...string) labels.Labels {
	if spec.Merge == Rows {
		return series
	}
	return labels.NewBuilder(series).Keep(grouping...).Labels()
}

// buildTable groups the points that lie on steps by service and zone, and
// passes the table through its wire format.
func buildTable(t *testing.T, spec Spec, steps matrix.Steps, points []point) *Table {
	table := NewTable(spec, steps)
	for _, p := range points {
		step := steps.CountThrough(p.time) - 1
		if step < 0 || steps.Time(step) != p.time {
			continue
		}
		group := table.Group(getGroup(spec, p.series, "service", "zone"))
		if spec.K > 0 {
			table.AddRankedRange(group, step, []float64{p.value}, func() labels.Labels { return p.series })
		} else {
			table.Add(group, step, p.value)
		}
	}
	var encoder wire.Encoder
	table.Encode(&encoder)
	decoder := wire.NewDecoder(encoder.Bytes)
	decoded := DecodeTable(decoder)
	require.NoError(t, decoder.Finish())
	return decoded
}

// aggregatePoints is the reference implementation. It formats the result of
// merging the points in the last panes of each step.
func aggregatePoints(spec Spec, steps matrix.Steps, panes int, points []point, grouping ...string) []string {
	lines := []string{}
	for step := range steps.Count {
		groups := map[labels.Labels][]point{}
		for _, p := range points {
			if age := steps.Time(step) - p.time; age >= 0 && age < int64(panes)*testPaneWidth {
				group := getGroup(spec, p.series, grouping...)
				groups[group] = append(groups[group], p)
			}
		}
		for group, members := range groups {
			for _, p := range aggregateGroup(spec, group, members) {
				lines = append(lines, formatPoint(p.series, steps.Time(step), p.value))
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func aggregateGroup(spec Spec, group labels.Labels, members []point) []point {
	var sum exactsum.Sum
	var pooled sketch.Sketch
	minimum, maximum := math.NaN(), math.NaN()
	for _, p := range members {
		sum.Add(p.value)
		pooled = pooled.Add(p.value)
		if math.IsNaN(minimum) {
			minimum, maximum = p.value, p.value
		} else if !math.IsNaN(p.value) {
			minimum, maximum = min(minimum, p.value), max(maximum, p.value)
		}
	}
	if spec.Merge == Rows || spec.K > 0 {
		sign := map[Merge]float64{TopK: 1, BottomK: -1}[spec.Merge]
		slices.SortFunc(members, func(a, b point) int {
			return cmp.Or(cmp.Compare(sign*b.value, sign*a.value), labels.Compare(a.series, b.series))
		})
		return members[:min(len(members), max(spec.K, 1))]
	}
	values := map[Merge]float64{Sum: sum.Round(), Count: float64(len(members)), Min: minimum, Max: maximum, Sketch: pooled.Quantile(0.9)}
	return []point{{series: group, value: values[spec.Merge]}}
}

func formatPoint(series labels.Labels, time int64, value float64) string {
	return fmt.Sprintf("%s@%d=%v", series, time, value)
}

func formatMatrix(t *testing.T, m *matrix.Matrix) []string {
	require.Same(t, m, m.SortRows(), "rows must be non-empty and sorted")
	lines := []string{}
	for row, series := range m.Labels {
		for step, value := range m.Row(row) {
			if !matrix.IsAbsent(value) {
				lines = append(lines, formatPoint(series, m.Steps.Time(step), value))
			}
		}
	}
	slices.Sort(lines)
	return lines
}

func getOutput(spec Spec) Output {
	if spec.Merge == Sketch {
		return Output{Function: OutputQuantile, Quantile: 0.9}
	}
	return Output{}
}

func TestMergedTablesMatchReference(t *testing.T) {
	steps := matrix.Steps{Start: 60_000, Interval: testPaneWidth, Count: 9}
	for _, spec := range testSpecs {
		t.Run(spec.Merge.String(), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, uint64(spec.Merge)))
			for range 40 {
				parts := make([][]point, 4)
				for series := range 24 {
					for step := range steps.Count {
						if part := random.IntN(6); part < len(parts) {
							parts[part] = append(parts[part], point{newSeries(series), steps.Time(step), generateValue(random)})
						}
					}
				}
				var total *Table
				for _, part := range parts {
					split := random.IntN(steps.Count)
					total = MergeTables(total, buildTable(t, spec, steps.Slice(split, steps.Count), part))
					total = MergeTables(buildTable(t, spec, steps.Slice(0, split), part), total)
				}
				result, err := total.Finalize(getOutput(spec))
				require.NoError(t, err)
				require.Equal(t, aggregatePoints(spec, steps, 1, slices.Concat(parts...), "service", "zone"), formatMatrix(t, result))
			}
		})
	}
}

func TestSumOutputs(t *testing.T) {
	table := NewTable(Spec{Merge: Sum}, matrix.Steps{Interval: 1, Count: 2})
	first := table.AppendGroups(newSeries(1), newSeries(1))
	table.AddRows([]int32{int32(first), -1, int32(first + 1)}, 0, 2, []float64{1, matrix.Absent, 100, 100, 4, matrix.Absent})
	table.AddSamples(first, 0, []float64{1e100, 1e50, 1, -1e100, -1e50})
	for function, expected := range map[Function]float64{OutputValue: 6, OutputMean: 2, OutputCount: 3, OutputGroup: 1} {
		result, err := table.Finalize(Output{Function: function})
		require.NoError(t, err)
		require.Equal(t, []string{formatPoint(newSeries(1), 0, expected)}, formatMatrix(t, result))
	}
}

func TestRowsRejectDuplicatesOnlyAtTheSameStep(t *testing.T) {
	table := NewTable(Spec{Merge: Rows}, matrix.Steps{Interval: 1, Count: 2})
	table.AddRange(table.AppendGroups(newSeries(1)), 0, []float64{1, matrix.Absent})
	table.AddRange(table.AppendGroups(newSeries(1)), 0, []float64{matrix.Absent, 2})
	result, err := table.Finalize(Output{})
	require.NoError(t, err)
	require.Equal(t, []float64{1, 2}, result.Values)

	table.Add(0, 1, 2)
	_, err = table.Finalize(Output{})
	require.ErrorIs(t, err, ErrDuplicateLabelSet)
}

func TestAddRankedRangeSkipsLabelsOfLosingSeries(t *testing.T) {
	table := NewTable(Spec{TopK, 1}, matrix.Steps{Interval: 1, Count: 2})
	group := table.Group(labels.EmptyLabels())
	table.AddRankedRange(group, 0, []float64{5, 5}, labels.EmptyLabels)
	table.AddRankedRange(group, 0, []float64{4, math.NaN()}, func() labels.Labels {
		t.Error("getLabels was called for a series that cannot enter the cell")
		return labels.EmptyLabels()
	})
}

func TestTablesOfManyPagesMergeFromTheirEncodings(t *testing.T) {
	random, steps := rand.New(rand.NewPCG(5, 5)), matrix.Steps{Interval: testPaneWidth, Count: maxPageCells / 4}
	for _, spec := range testSpecs {
		var total *Table
		dictionary := NewDictionary()
		var all []point
		for part := range 3 {
			var points []point
			for series := part; series < 150; series += 3 {
				points = append(points, point{newSeries(series), steps.Time(random.IntN(3) * 4000), generateValue(random)})
			}
			var encoder wire.Encoder
			buildTable(t, spec, steps, points).Encode(&encoder)
			decoder := wire.NewDecoder(encoder.Bytes)
			total, all = dictionary.NewReceiver(1).MergeEncoded(total, decoder), append(all, points...)
			require.NoError(t, decoder.Finish())
		}
		require.Greater(t, len(total.cells.pages), 2)
		result, err := total.Finalize(getOutput(spec))
		require.NoError(t, err)
		require.Equal(t, aggregatePoints(spec, steps, 1, all, "service", "zone"), formatMatrix(t, result), spec.Merge)
	}
}

func FuzzDecodeTable(f *testing.F) {
	for _, spec := range testSpecs {
		table := NewTable(spec, matrix.Steps{Interval: 1, Count: 3})
		table.AddRange(table.Group(newSeries(1)), 0, []float64{1, matrix.Absent, math.Inf(1)})
		var encoder wire.Encoder
		table.Encode(&encoder)
		f.Add(encoder.Bytes)
	}
	f.Fuzz(func(_ *testing.T, data []byte) {
		var table *Table
		receiver := NewDictionary().NewReceiver(1)
		for range 2 {
			if decoder := wire.NewDecoder(data); decodeTableHeader(decoder) {
				table = receiver.mergeTableBody(table, decoder, 1<<12)
			}
		}
		if table != nil {
			_, _ = table.Finalize(getOutput(table.spec))
		}
	})
}

func BenchmarkAddRankedRange(b *testing.B) {
	const rowCount, stepCount = 6000, 241
	random, values := rand.New(rand.NewPCG(4, 4)), make([]float64, rowCount*stepCount)
	for i := range values {
		values[i] = random.Float64()
	}
	for b.Loop() {
		table := NewTable(Spec{TopK, 10}, matrix.Steps{Interval: 1, Count: stepCount})
		group := table.Group(labels.EmptyLabels())
		for row := range slices.Chunk(values, stepCount) {
			table.AddRankedRange(group, 0, row, labels.EmptyLabels)
		}
	}
}
