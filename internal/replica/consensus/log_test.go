package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newRecord returns a record with one entry per term, after (previousTerm, previousIndex).
func newRecord(previousTerm, previousIndex uint64, terms ...uint64) Record {
	record := Record{Replica: 1, Previous: Position{previousTerm, previousIndex}}
	for i, term := range terms {
		record.Entries = append(record.Entries, Entry{Position: Position{term, previousIndex + 1 + uint64(i)}, Size: uint32(term)})
	}
	return record
}

func TestReplayKeepsTheEntriesThatLeadToTheCheckpoint(t *testing.T) {
	for name, c := range map[string]struct {
		records []Record
		base    Position
	}{
		"contiguous":                {[]Record{newRecord(1, 1, 1, 1), newRecord(1, 3, 2, 2, 3)}, Position{1, 1}},
		"after an overwrite":        {[]Record{newRecord(1, 2, 1, 1, 1), newRecord(1, 3, 2, 2, 3)}, Position{1, 2}},
		"after a gap":               {[]Record{newRecord(1, 1, 1), newRecord(1, 3, 2, 2, 3)}, Position{1, 3}},
		"before a snapshot":         {[]Record{newRecord(1, 1, 1, 1), newRecord(2, 5, 3)}, Position{2, 5}},
		"conflicts with a snapshot": {[]Record{newRecord(1, 3, 1, 1), newRecord(2, 5, 3)}, Position{2, 5}},
	} {
		state := NewState(Checkpoint{Replica: 1, Position: Position{2, 5}})
		for _, record := range c.records {
			require.NoError(t, state.Replay(&record))
		}
		state.finishReplay()
		require.Equal(t, []Position{c.base, {3, 6}}, []Position{state.base, state.lastPosition()}, name)
		for _, entry := range state.getEntries(c.base.Index+1, 6) {
			require.EqualValues(t, entry.Term, entry.Size, name)
		}
	}
}

func TestReplay(t *testing.T) {
	cases := []struct {
		name      string
		records   []Record
		last      Position
		isDamaged bool
	}{
		{"spans the checkpoint", []Record{newRecord(1, 3, 2, 2, 3)}, Position{3, 6}, false},
		{"ends before the checkpoint", []Record{newRecord(1, 1, 1, 1)}, Position{2, 5}, false},
		{"conflicts with an installed snapshot", []Record{newRecord(1, 3, 1, 1, 1, 1)}, Position{2, 5}, false},
		{"overwrites a suffix", []Record{newRecord(2, 5, 2, 2, 2), newRecord(2, 6, 3)}, Position{3, 7}, false},
		{"follows a gap", []Record{newRecord(2, 5, 2), newRecord(2, 7, 2)}, Position{2, 6}, true},
		{"follows a lost overwrite", []Record{newRecord(2, 5, 2, 2), newRecord(3, 7, 3)}, Position{2, 7}, true},
		{"repairs a gap", []Record{newRecord(2, 7, 2), newRecord(2, 5, 2)}, Position{2, 6}, false},
		{"has only a term", []Record{newRecord(2, 5, 2), newRecord(0, 0)}, Position{2, 6}, false},
		{"belongs to a former replica", []Record{newRecord(2, 5, 2), {Replica: 2, Previous: Position{2, 5}}}, Position{2, 6}, false},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			state := NewState(Checkpoint{Replica: 1, Position: Position{2, 5}})
			for _, record := range c.records {
				require.NoError(t, state.Replay(&record))
			}
			require.Equal(t, c.last, state.lastPosition())
			require.Equal(t, c.isDamaged, state.isDamaged)
		})
	}
}
