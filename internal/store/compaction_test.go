package store

import (
	"cmp"
	"math"
	"slices"
	"testing"
	"time"

	"panedb/internal/store/source"

	"github.com/stretchr/testify/require"
)

// All blocks share one file, which is too large for the merges of small blocks.
func TestBlockCountIsBoundedOverYears(t *testing.T) {
	s := openTestStore(t, Options{})
	s.appendScrape(1000, s.createHost("host", 30_000), Saved)
	s.advance(1000)
	s.checkpoint()
	s.refreshWriterView()
	file := s.writer.view.blocks[0].File
	require.Greater(t, file.Size(), int64(smallBlockBytes/2))

	const width = int64(12 * time.Hour / time.Millisecond)
	var blocks []*source.Block
	addBlock := func(minTime, maxTime int64, level uint32) {
		added := &source.Block{}
		added.File, added.MinTime, added.MaxTime, added.Level = file, minTime, maxTime, level
		added.RowCount, added.SampleCount = 1, (maxTime-minTime)/10_000
		blocks = append(blocks, added)
		slices.SortFunc(blocks, func(a, b *source.Block) int { return cmp.Compare(a.MaxTime, b.MaxTime) })
	}
	limit := horizon{cutoff: math.MinInt64}
	for watermark := width; watermark < 10*730*width; watermark += width {
		addBlock(watermark-width, watermark-1, 1)
		for inputs := planBlockMerge(blocks, limit, math.MaxUint64, watermark); inputs != nil; inputs = planBlockMerge(blocks, limit, math.MaxUint64, watermark) {
			require.Greater(t, len(blocks), targetBlockCount, "five blocks exceed maxRowLength")
			blocks = slices.DeleteFunc(slices.Clone(blocks), func(b *source.Block) bool { return slices.Contains(inputs, b) })
			addBlock(inputs[0].MinTime, inputs[len(inputs)-1].MaxTime, inputs[0].Level+1)
		}
		require.LessOrEqual(t, len(blocks), targetBlockCount, "after %d days", watermark/width/2)
	}
}
