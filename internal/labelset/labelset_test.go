package labelset

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/internal/wire"
)

// generateLabels often repeats a set. Its texts have sizes around those of the encodings and of the chunks.
func generateLabels(random *rand.Rand) labels.Labels {
	sizes, set := []int{0, 1, 1, 1, 2, 127, 254, 255, 256, 1 << recordChunkShift, 1 << pairChunkShift}, map[string]string{}
	for range random.IntN(4) {
		set[strings.Repeat("n", 1+random.IntN(3))] = strings.Repeat([]string{"a", "\xff"}[random.IntN(2)], sizes[random.IntN(1+random.IntN(len(sizes)))])
	}
	return labels.FromMap(set)
}

func newPodLabels(pod int) labels.Labels {
	return labels.FromStrings("cluster", "production", "namespace", fmt.Sprint("namespace-", pod%300), "pod", fmt.Sprintf("pod-%060d", pod))
}

func insertPods(list *List, from, to int) {
	list.Update(func(writer *Writer) {
		for pod := from; pod < to; pod++ {
			writer.Insert(FromLabels(newPodLabels(pod)))
		}
	})
}

func replacePool() {
	for _, list := range shared.listLiveLists(newPool()) {
		list.movePairs()
	}
}

func requireSet(t *testing.T, expected labels.Labels, actual Set) {
	require.Equal(t, expected, actual.GetLabels())
	require.Equal(t, expected, new(Expander).Expand(actual))
	require.Equal(t, expected, labels.New(actual.ReadLabels(nil)...))
	require.Equal(t, expected.Get("nn"), actual.GetValue("nn"))
	selected := actual.SelectLabels(new([]byte), func(name string) bool { return name == "n" })
	require.Equal(t, []bool{expected.Has("n"), false}, []bool{selected.GetLabels().Has("n"), selected.GetLabels().Has("nn")})
	var encoder wire.Encoder
	actual.Encode(&encoder)
	decoder := wire.NewDecoder(encoder.Bytes)
	require.Equal(t, expected, Decode(decoder).GetLabels())
	require.NoError(t, decoder.Finish())
}

func TestListsMatchAModelUnderSharingAndPoolReplacement(t *testing.T) {
	defer SetPoolLimit(0)
	for seed := range uint64(20) {
		SetPoolLimit([]int64{0, 200, 100_000}[seed%3])
		random := rand.New(rand.NewPCG(seed, 1))
		var lists [3]List
		var models [3][]labels.Labels
		var oldSets []Set
		var oldLabels []labels.Labels
		for range 200 {
			index := random.IntN(len(lists))
			switch random.IntN(40) {
			case 0:
				lists[index].Share()
			case 1:
				replacePool()
			}
			expected := generateLabels(random)
			set := FromLabels(expected)
			if old := random.IntN(2*len(oldSets) + 1); old < len(oldSets) {
				set, expected = oldSets[old], oldLabels[old]
			}
			first := len(models[index])
			for number := first - 1; number >= 0; number-- {
				if models[index][number] == expected {
					first = number
				}
			}
			var number int32
			lists[index].Update(func(writer *Writer) {
				if random.IntN(3) == 0 {
					number, first = writer.Append(set), len(models[index])
					return
				}
				_, found := writer.Find(set)
				require.Equal(t, first < len(models[index]), found)
				number = writer.Insert(set)
			})
			require.EqualValues(t, first, number)
			if first == len(models[index]) {
				models[index] = append(models[index], expected)
			}
			oldSets, oldLabels = append(oldSets, lists[index].GetView().GetSet(number)), append(oldLabels, expected)
		}
		for i, set := range oldSets {
			requireSet(t, oldLabels[i], set)
			other := random.IntN(len(oldSets))
			require.Equal(t, min(max(labels.Compare(oldLabels[i], oldLabels[other]), -1), 1), Compare(set, oldSets[other]))
		}
	}
}

func TestConcurrentUpdatesSurvivePoolReplacements(t *testing.T) {
	const podCount, batchSize = 5000, 50
	SetPoolLimit(100_000) // Each pool becomes full during the updates.
	defer SetPoolLimit(0)
	var lists [2]List
	runtime.GC() // The lists of earlier tests would fill the new pool, and Share would then do nothing.
	replacePool()
	lists[0].Share()
	lists[1].Share()
	var running sync.WaitGroup
	for worker := range 4 {
		running.Go(func() {
			list := &lists[worker%len(lists)]
			for from := 0; from < podCount; from += batchSize {
				insertPods(list, from, from+batchSize)
				if from%1000 == 500 {
					replacePool()
				}
				assert.Equal(t, newPodLabels(from/2), list.GetView().GetSet(int32(from/2)).GetLabels())
			}
		})
	}
	running.Wait()
	for i := range lists {
		require.Equal(t, podCount, lists[i].GetView().RowCount())
		require.Same(t, shared.getPool(), lists[i].GetView().getPool())
	}
}

func TestCompactDropsOnlyUnusedPairs(t *testing.T) {
	const podCount = 20_000
	runtime.GC()
	replacePool()
	kept, same, ended := new(List), new(List), new(List)
	for _, list := range []*List{kept, same, ended} {
		list.Share()
	}
	insertPods(kept, 0, podCount)
	keptBytes := GetPoolBytes()
	insertPods(same, 0, podCount)
	require.Equal(t, keptBytes, GetPoolBytes())
	require.Less(t, same.GetBytes(), int64(28*podCount))

	insertPods(ended, podCount, 4*podCount)
	usedPool := shared.getPool()
	shared.nextSearchAt = time.Time{}
	Compact()
	require.Same(t, usedPool, shared.getPool())
	runtime.KeepAlive(ended)

	runtime.GC()
	shared.nextSearchAt = time.Time{}
	Compact()
	require.Equal(t, keptBytes, GetPoolBytes())
	requireSet(t, newPodLabels(podCount-1), kept.GetView().GetSet(podCount-1))
}

func TestListCountsThePairsThatAFullPoolLacks(t *testing.T) {
	const podCount, limit = 40_000, 2 * minCompactedBytes
	SetPoolLimit(limit)
	defer SetPoolLimit(0)
	runtime.GC()
	replacePool()
	ended, list := new(List), new(List)
	ended.Share()
	list.Share()
	insertPods(ended, podCount, 2*podCount)
	insertPods(list, 0, podCount/4)
	require.Less(t, GetPoolBytes(), int64(limit+limit/4))
	require.Greater(t, list.GetBytes(), int64(80*podCount/4))
	runtime.KeepAlive(ended)

	runtime.GC()
	shared.nextSearchAt = time.Time{}
	Compact()
	require.Less(t, list.GetBytes(), int64(28*podCount/4))
	require.Equal(t, newPodLabels(7), labels.New(list.GetPrefix().ReadLabels(nil, 7)...))
}

func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 50 {
		var encoder wire.Encoder
		FromLabels(generateLabels(random)).Encode(&encoder)
		f.Add(encoder.Bytes)
		encoder.Bytes = append([]byte(nil), encoder.Bytes...)
		encoder.Bytes[random.IntN(min(len(encoder.Bytes), 8))] = byte(random.Uint32())
		f.Add(encoder.Bytes)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		set, list := Decode(wire.NewDecoder(data)), new(List)
		list.Share()
		list.Update(func(writer *Writer) { writer.Insert(set) })
		require.Equal(t, set.GetLabels(), list.GetView().GetSet(0).GetLabels())
	})
}

func BenchmarkList(b *testing.B) {
	sets := make([]Set, 300_000)
	for i, pod := range rand.New(rand.NewPCG(3, 3)).Perm(len(sets)) {
		sets[i] = FromLabels(newPodLabels(pod))
	}
	for _, isShared := range []bool{false, true} {
		var list *List
		b.Run(fmt.Sprint("insert/shared=", isShared), func(b *testing.B) {
			for b.Loop() {
				if list = new(List); isShared {
					list.Share()
				}
				list.Update(func(writer *Writer) {
					writer.Reserve(len(sets))
					for _, set := range sets {
						writer.Insert(set)
					}
				})
			}
			b.ReportMetric(float64(list.GetBytes())/float64(len(sets)), "bytes/set")
		})
		b.Run(fmt.Sprint("expand/shared=", isShared), func(b *testing.B) {
			for b.Loop() {
				var expander Expander
				for number := range sets {
					expander.Expand(list.GetView().GetSet(int32(number)))
				}
			}
		})
	}
}
