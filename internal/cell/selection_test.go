package cell

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A view that lives through churn, renumberings and new dictionaries reads what a new one does, under stable numbers.
func TestUpdatedViewEqualsANewOne(t *testing.T) {
	for _, projection := range []Projection{
		{},
		{Filter: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "zone", "1")}},
		{Regroup: true, Grouping: []string{"service"}},
		{Regroup: true, Without: true, Grouping: []string{"instance"}, Filter: []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "service", "1.*")}},
	} {
		random, epoch := rand.New(rand.NewPCG(1, 1)), topology.Epoch{Number: 1}
		history, dictionary, numbering := NewHistory(Spec{Merge: Max}, testPaneWidth, 8, epoch), NewDictionary(), NewDictionary()
		view, labelsByNumber := history.NewView(projection), map[[2]uint64]labels.Labels{}
		for pane := range 300 {
			if random.IntN(30) == 0 {
				dictionary = NewDictionary()
			}
			series := random.Perm(40)[:30]
			for i := range series {
				series[i] += 3 * pane
			}
			epoch = appendPane(history, dictionary.NewReceiver(1).MergeTable(nil, buildNumberedTable(numbering, series)), 8)
			if random.IntN(3) == 0 {
				continue
			}
			steps := GetPanes(epoch.Watermark-4*testPaneWidth, epoch.Watermark, testPaneWidth)
			actual, err := view.Read(epoch.Number, steps, Output{}, math.MaxInt64)
			require.NoError(t, err)
			expected, err := history.NewView(projection).Read(epoch.Number, steps, Output{}, math.MaxInt64)
			require.NoError(t, err)
			require.Equal(t, formatMatrix(t, expected), formatMatrix(t, actual))
			var parts []*matrix.Matrix
			for step := range expected.Steps.Count {
				part, err := view.Read(epoch.Number, expected.Steps.Slice(step, step+1), Output{IsUnordered: true}, math.MaxInt64)
				require.NoError(t, err)
				if random.IntN(10) == 0 {
					part.Numbering = 0
				}
				parts = append(parts, part)
			}
			require.Equal(t, formatMatrix(t, expected), formatMatrix(t, Concatenate(expected.Steps, parts, Output{IsUnordered: true}).SortRows()))
			for row, number := range actual.Numbers {
				key := [2]uint64{actual.Numbering, uint64(number)}
				require.Equal(t, cmp.Or(labelsByNumber[key], actual.Labels[row]), actual.Labels[row])
				labelsByNumber[key] = actual.Labels[row]
			}
		}
		require.Less(t, len(history.numbers), 150)
	}
}

// appendPane advances history by one pane with the cells of table, and keeps paneCount panes.
func appendPane(history *History, table *Table, paneCount int64) topology.Epoch {
	epoch := topology.Epoch{Number: history.Epoch().Number + 1, Watermark: history.Epoch().Watermark + testPaneWidth}
	table.steps.Start = epoch.Watermark
	watched, _ := history.SplitSteps(epoch, paneCount*testPaneWidth)
	history.Commit(history.Prepare(epoch, Delta{Watched: watched, Appended: table}))
	return epoch
}

// BenchmarkManyGroups times each stage of one pane of 300,000 groups, from a partition's table to a remote reader.
func BenchmarkManyGroups(b *testing.B) {
	pods, numbering, owner, reader := rand.New(rand.NewPCG(3, 3)).Perm(300_000), NewDictionary(), NewDictionary(), NewDictionary()
	table := NewNumberedTable(Spec{Merge: Max}, GetPanes(0, 0, testPaneWidth), numbering)
	for _, number := range numbering.numberGroups(len(pods), func(i int) labelset.Set {
		return labelset.FromLabels(labels.FromStrings("cluster", "production", "namespace", fmt.Sprint("namespace-", pods[i]%300), "pod", fmt.Sprint("pod-", pods[i])))
	}) {
		table.Add(table.AppendNumber(number), 0, 1)
	}
	history := NewHistory(table.spec, testPaneWidth, 44, topology.Epoch{Number: 1})
	view := history.NewView(Projection{})
	var reply wire.Encoder
	var merged *Table
	var result *matrix.Matrix
	runStage := func(name string, run func()) {
		run()
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
	owner.NewReceiver(1).MergeTable(nil, table)
	runStage("Encode", func() { reply.Bytes = encodeReply(owner.NewReceiver(1), table) })
	runStage("Merge", func() { merged = owner.NewReceiver(1).MergeEncoded(nil, wire.NewDecoder(reply.Bytes)) })
	runStage("Finalize", func() { _, _ = merged.Finalize(Output{}) })
	runStage("AppendPane", func() { appendPane(history, merged, 44) })
	runStage("ReadPane", func() { result, _ = view.Read(history.Epoch().Number, merged.steps, Output{}, math.MaxInt64) })
	runStage("SendRows", func() {
		var encoder wire.Encoder
		receiver := reader.NewReceiver(1)
		EncodeRows(&encoder, result, sendKnownGroups(receiver), 0)
		receiver.DecodeRows(wire.NewDecoder(encoder.Bytes), &matrix.Matrix{})
	})
}

func FuzzLabelsRoundTrip(f *testing.F) {
	for _, length := range []int{1, 254, 255, 70_000} {
		f.Add(strings.Repeat("v", length))
	}
	f.Fuzz(func(t *testing.T, value string) {
		var encoder wire.Encoder
		set := labels.FromStrings("a", value, "b", "c")
		EncodeLabels(&encoder, set)
		encoder.Text(value)
		decoder := wire.NewDecoder(encoder.Bytes)
		require.Equal(t, set, DecodeLabels(decoder))
		require.NotPanics(t, func() { _ = DecodeLabels(decoder).String() })
	})
}
