package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// sendDeltas sends one command with a delta that ends at offset for each of identities, and returns the number of conflicts.
func (p *pairTest) sendDeltas(offset int64, identities ...uint64) (conflictCount int) {
	var list []testSample
	var tags []DeltaTag
	for _, identity := range identities {
		list, tags = append(list, testSample{"0", offset, 1}), append(tags, NewDeltaTag(identity, 1000))
	}
	samples := newSamples(0, list...)
	samples.Deltas = tags
	var encoder WriteEncoder
	if result, ok := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult); ok {
		return result.Conflict.Total
	}
	return 0
}

func TestDeltasOfOneMillisecondMoveUntilNoneIsFree(t *testing.T) {
	p := newPairTest(t)
	for range 2 {
		for identity := range uint64(maxDeltaRecords) {
			require.Zero(t, p.sendDeltas(0, identity, identity))
		}
		require.Equal(t, 1, p.sendDeltas(0, maxDeltaRecords))
		p.restart()
	}
	values, _ := p.finishSeries()
	require.Equal(t, []int64{0, 1, 2, 3, 4, 5, 6, 7}, listOffsets(values))
	require.True(t, p.local.deltas.isEmpty())
}

func TestResentDeltasWithoutRecordsCountOnce(t *testing.T) {
	p := newPairTest(t)
	p.send(0, delivery{sender: 0, offset: -1000}) // Its value is 0, and it has no tag.
	require.Equal(t, 1, p.sendDeltas(-1000, 1))
	require.True(t, p.local.deltas.isEmpty())

	require.Zero(t, p.sendDeltas(0, 1, 2))
	for count := range int64(2 * maxDeltaRecords) {
		require.Zero(t, p.sendDeltas(1000*(1+count), 3))
		require.Zero(t, p.sendDeltas(0, 2, 1))
	}
	for _, records := range p.local.deltas.records {
		require.Len(t, records, maxDeltaRecords)
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 3+2*maxDeltaRecords)
}
