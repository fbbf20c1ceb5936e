package matrix

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestSortByLabelsEqualsAStableComparisonSort(t *testing.T) {
	pieces := []string{"", "\x00", "a", "b", "\xff", "aaaaaaa", strings.Repeat("a", 254)}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawText := func() string { return pieces[random.IntN(len(pieces))] + pieces[random.IntN(1+int(seed)%len(pieces))] }
		sets := make([]labels.Labels, random.IntN(1<<random.IntN(10)))
		for i := range sets {
			var pairs []string
			for _, name := range []string{"a", "a_long_name", "a_long_name_too", "b"} {
				if name == "a" && seed%3 == 0 {
					pairs = append(pairs, name, "constant")
				} else if random.IntN(5) > 0 {
					pairs = append(pairs, name, drawText())
				}
			}
			sets[i] = labels.FromStrings(pairs...)
		}
		actual := random.Perm(len(sets))
		expected := slices.Clone(actual)
		slices.Sort(expected)
		slices.SortStableFunc(expected, func(a, b int) int { return labels.Compare(sets[a], sets[b]) })
		SortByLabels(actual, sets)
		require.Equal(t, expected, actual, "seed %d", seed)
	}
}

func BenchmarkSortByLabels(b *testing.B) {
	random, sets := rand.New(rand.NewPCG(1, 0)), make([]labels.Labels, 400_000)
	for i := range sets {
		namespace := random.IntN(1 + random.IntN(600))
		sets[i] = labels.FromStrings("cluster", fmt.Sprint("prod-0", namespace%8), "container", []string{"server", "istio-proxy", "logs"}[random.IntN(3)],
			"namespace", fmt.Sprint("billing-", namespace), "pod", fmt.Sprintf("payment-api-%d-bnjzwfvjh2-%x", random.IntN(20), random.IntN(1<<20)))
	}
	unsorted := random.Perm(len(sets))
	b.Run("radix", func(b *testing.B) {
		for b.Loop() {
			SortByLabels(slices.Clone(unsorted), sets)
		}
	})
	b.Run("comparison", func(b *testing.B) {
		for b.Loop() {
			slices.SortFunc(slices.Clone(unsorted), func(a, b int) int { return labels.Compare(sets[a], sets[b]) })
		}
	})
}
