package runs

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const universeSize = 300

func filterUniverse(keep func(id uint64) bool) (list List) {
	for id := range uint64(universeSize) {
		if keep(id) {
			list = list.AppendID(id)
		}
	}
	return list
}

func generateSet(random *rand.Rand) (members [universeSize]bool, list List) {
	period, member := 1+random.IntN(100), random.IntN(2) == 0
	for id := range members {
		member = member != (random.IntN(period) == 0)
		members[id] = member
	}
	return members, filterUniverse(func(id uint64) bool { return members[id] })
}

func TestOperationsMatchBooleanArrays(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		inA, a := generateSet(random)
		inB, b := generateSet(random)
		require.Equal(t, filterUniverse(func(id uint64) bool { return inA[id] && inB[id] }), Intersect(a, b))
		require.Equal(t, filterUniverse(func(id uint64) bool { return inA[id] && !inB[id] }), Subtract(a, b))
		require.Equal(t, filterUniverse(func(id uint64) bool { return inA[id] || inB[id] }), Normalize(slices.Concat(a, b)))
		require.Equal(t, Normalize(slices.Concat(a, b)), Unite([]List{a, nil, b, a}))
		require.Equal(t, a, filterUniverse(a.Contains))
		cut := random.Uint64N(universeSize)
		require.Equal(t, a, Unite([]List{Intersect(a, FromRange(0, cut)), Subtract(a, FromRange(0, cut))}))
		require.Equal(t, a, Decode(a.AppendEncoded(nil)))
		require.Equal(t, Intersect(a, b), IntersectEncoded(a, b.AppendEncoded(nil)))
		require.Equal(t, len(Intersect(a, b)) > 0, Overlap(a, b))
		gap := a.FindGap(cut)
		require.Empty(t, Intersect(a, FromRange(gap.Start, gap.End)))
		require.True(t, gap.Start == cut && (gap.End > universeSize || inA[gap.End]))
		ids := a.Expand()
		require.Len(t, ids, a.Count())
		require.Equal(t, a, filterUniverse(func(id uint64) bool { return slices.Contains(ids, id) }))
	}
}

// FuzzEncoding takes the gaps and lengths of a list from data, which it also decodes as it is.
func FuzzEncoding(f *testing.F) {
	f.Add(slices.Repeat([]byte{0, 200, 3, 0, 255}, 100), uint64(500_000))
	f.Fuzz(func(t *testing.T, data []byte, start uint64) {
		Decode(data)
		var list List
		for end := uint64(0); len(data) > 1 && end < 1<<31; data = data[2:] {
			first := end + 1 + uint64(data[0])*uint64(data[0])
			end = first + 1 + uint64(data[1])
			list = append(list, Run{first, end})
		}
		encoded, part := list.AppendEncoded(nil), FromRange(start, start+1<<20)
		require.Equal(t, list, Decode(encoded))
		require.Equal(t, Intersect(part, list), IntersectEncoded(part, encoded))
	})
}
