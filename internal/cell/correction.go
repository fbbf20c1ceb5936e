package cell

import (
	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// Correction holds the points that late samples changed, at the earlier and at the
// later epoch. None is after the earlier watermark. Either table may be nil.
type Correction struct{ Removed, Added *Table }

// Corrections holds one Correction for each part of SplitCorrectionSteps.
//
// Nearly all late samples are reordered scrapes, which change only the newest panes.
// In one table with the older ones, each of their groups would take 40 cells.
type Corrections [2]Correction

// recentPaneCount is the number of panes in the second of Corrections.
const recentPaneCount = 2

// SplitCorrectionSteps returns the older and the newest of the panes that a summary holds.
func SplitCorrectionSteps(held matrix.Steps) [len(Corrections{})]matrix.Steps {
	split := max(held.Count-recentPaneCount, 0)
	return [...]matrix.Steps{held.Slice(0, split), held.Slice(split, held.Count)}
}

// Merge adds the tables of other, which the caller must not use afterwards.
func (c *Corrections) Merge(other Corrections) {
	for i, part := range other {
		c[i] = Correction{MergeTables(c[i].Removed, part.Removed), MergeTables(c[i].Added, part.Added)}
	}
}

// EstimateBytes approximates the size of the encoding.
func (c Corrections) EstimateBytes() (bytes int) {
	for _, part := range c {
		for _, table := range [...]*Table{part.Removed, part.Added} {
			if table != nil {
				bytes += table.Bytes()
			}
		}
	}
	return bytes
}

// Encode appends the removed and the added table of each Correction.
func (c Corrections) Encode(encoder *wire.Encoder) {
	for _, part := range c {
		part.Removed.Encode(encoder)
		part.Added.Encode(encoder)
	}
}

// DecodeCorrections reads what Corrections.Encode wrote.
func DecodeCorrections(decoder *wire.Decoder) (c Corrections) {
	for i := range c {
		c[i] = Correction{DecodeTable(decoder), DecodeTable(decoder)}
	}
	return c
}
