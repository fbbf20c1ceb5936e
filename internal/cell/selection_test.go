package cell

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

func BenchmarkManyGroups(b *testing.B) {
	table := NewTable(Spec{Merge: Max}, GetPanes(0, 0, testPaneWidth))
	for _, pod := range rand.New(rand.NewPCG(3, 3)).Perm(300_000) {
		table.Add(table.AppendGroups(labels.FromStrings("cluster", "production", "namespace", fmt.Sprint("namespace-", pod%300), "pod", fmt.Sprint("pod-", pod))), 0, 1)
	}
	b.Run("Finalize", func(b *testing.B) {
		for b.Loop() {
			_, _ = table.Finalize(Output{})
		}
	})
	epoch := topology.Epoch{Number: 1}
	history := NewHistory(table.spec, testPaneWidth, 44, epoch)
	history.Load(table, 1)
	b.Run("AppendPane", func(b *testing.B) {
		for b.Loop() {
			epoch = topology.Epoch{Number: epoch.Number + 1, Watermark: epoch.Watermark + testPaneWidth}
			table.steps.Start = epoch.Watermark
			watched, _ := history.SplitSteps(epoch, 44*testPaneWidth)
			history.Commit(history.Prepare(epoch, Delta{Watched: watched, Appended: table}))
		}
	})
	view := history.NewView(Projection{})
	view.MeasureBytes()
	b.Run("ReadPane", func(b *testing.B) {
		for b.Loop() {
			_, _ = view.Read(epoch.Number, table.steps, Output{}, math.MaxInt64)
		}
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
