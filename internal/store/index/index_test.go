package index

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
)

func writeTestSegment(t *testing.T, inputs []Input, isArchive bool) *Segment {
	writer, err := mapped.Create(filepath.Join(t.TempDir(), "segment"), Format, new(mapped.VerifiedPages))
	require.NoError(t, err)
	require.NoError(t, WriteSegment(writer, inputs, Tier{IsArchive: isArchive}))
	file, err := writer.Finish()
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return LoadSegment(file)
}

var testNames = []string{"__name__", "job", "a", "instance", "größe", "z"}

// generateValue gives later names more values.
func generateValue(random *rand.Rand, nameIndex int) string {
	return fmt.Sprint(random.IntN(2 << (2 * nameIndex)))
}

// generateMemtable returns a memtable, and a random subset of its series, which it adds to sets.
func generateMemtable(random *rand.Rand, firstID uint64, sets map[uint64]labels.Labels) Input {
	memtable, keptPercent := NewMemtable(firstID), 1+random.IntN(150)
	var ids runs.List
	for range 1 + random.IntN(1<<random.IntN(13)) {
		builder := labels.NewBuilder(labels.FromStrings("memtable", fmt.Sprint(firstID)))
		for nameIndex, name := range testNames {
			if random.IntN(5) > 0 {
				builder.Set(name, generateValue(random, nameIndex))
			}
		}
		key, nextID := serieskey.Append(nil, builder.Labels()), memtable.GetRange().End
		if id, _ := memtable.AddSeries(key, serieskey.Sum(key), nil); id == nextID && (id == firstID || random.IntN(100) < keptPercent) {
			sets[id], ids = builder.Labels(), ids.AppendID(id)
		}
	}
	return Input{memtable, ids}
}

func checkSegment(t *testing.T, random *rand.Rand, segment *Segment, sets map[uint64]labels.Labels) {
	ids, all := slices.Sorted(maps.Keys(sets)), runs.FromRange(0, math.MaxUint64)
	for _, id := range ids {
		require.True(t, labels.Equal(sets[id], labels.New(segment.AppendLabels(nil, id)...)))
		hash := serieskey.Sum(serieskey.Append(nil, sets[id]))
		lookup := Lookup{Hashes: []serieskey.Hash{hash, {Hi: hash.Hi ^ 1, Lo: hash.Lo}}, IDs: []uint64{math.MaxUint64, math.MaxUint64}, Pending: []int32{0, 1}}
		segment.Resolve(&lookup)
		require.True(t, lookup.IDs[0] == id && slices.Equal(lookup.Pending, []int32{1}))
	}
	for range 40 {
		var matchers []*labels.Matcher
		for range random.IntN(4) {
			nameIndex := random.IntN(len(testNames))
			value := []string{generateValue(random, nameIndex), generateValue(random, nameIndex), "", ".+", "1.*", "0|3", "|1"}[random.IntN(7)]
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchType(random.IntN(4)), testNames[nameIndex], value))
		}
		expected := slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool {
			return slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches(sets[id].Get(matcher.Name)) })
		})
		require.Equal(t, expected, Match(segment, matchers, all, nil).Expand(), matchers)
	}
}

func FuzzSegmentsKeepTheirSeriesThroughBothTiers(f *testing.F) {
	for seed := range uint64(12) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, sets := rand.New(rand.NewPCG(seed, 1)), map[uint64]labels.Labels{}
		var inputs []Input
		for _, firstID := range []uint64{3, 9000, 1<<32 - 5000, 1<<32 - 5, 1<<33 + 3, 1<<63 - 5000}[:1+seed%6] {
			inputs = append(inputs, generateMemtable(random, firstID, sets))
		}
		for _, isArchive := range []bool{false, true, false} {
			segment := writeTestSegment(t, inputs, isArchive)
			checkSegment(t, random, segment, sets)
			inputs = []Input{{segment, segment.FilterSeries(runs.List{segment.GetRange()})}}
		}
	})
}

func TestSegmentWithManyLabelNamesLeavesThemInItsFile(t *testing.T) {
	random, sets := rand.New(rand.NewPCG(1, 1)), map[uint64]labels.Labels{}
	memtable, names := NewMemtable(0), []string{"job"}
	for series := range 2*maxCopiedNames + 7 {
		set := labels.FromStrings("job", generateValue(random, 1), fmt.Sprint("name", series), generateValue(random, 2))
		key := serieskey.Append(nil, set)
		id, _ := memtable.AddSeries(key, serieskey.Sum(key), nil)
		sets[id], names = set, append(names, fmt.Sprint("name", series))
	}
	ids := runs.FromRange(0, uint64(len(sets)))
	first := writeTestSegment(t, []Input{{memtable, ids}}, false)
	for _, segment := range []*Segment{first, writeTestSegment(t, []Input{{first, ids}}, true)} {
		require.Equal(t, slices.Sorted(slices.Values(names)), segment.ListNames())
		require.Empty(t, segment.getNames().names)
		for id, set := range sets {
			name := fmt.Sprint("name", id)
			require.Equal(t, set, labels.New(segment.AppendLabels(nil, id)...))
			require.Equal(t, set.Get(name), segment.FindLabelValue(id, name))
			pair, found := segment.findPair(name, set.Get(name))
			require.True(t, found)
			require.Equal(t, name, segment.GetPairName(pair))
			require.Equal(t, runs.FromRange(id, id+1), segment.GetPostings(pair))
			require.Zero(t, segment.countSearchedPairs(name+"-"))
		}
		require.Zero(t, segment.countSearchedPairs("a")+segment.countSearchedPairs("z"))
	}
}
