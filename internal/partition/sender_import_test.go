package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
)

func TestRestoredPageThatContinuesTheStoredSamplesLosesNothing(t *testing.T) {
	p := newPairTest(t)
	// The sender has an election, and the second page starts 16 s after the end of the first.
	live := listScrapes(1, 30_000, 0, 0, 6)
	p.deliverLive(live, nil)
	pages := [][]delivery{listScrapes(0, 30_000, 0, 6, 10), listScrapes(0, 30_000, -14_000, 10, 12)}
	for _, page := range pages {
		p.send(store.BypassLateness|store.Imported|FromArchive, page...)
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 12)
}

func TestBacklogOfAPairDoesNotDoubleRestoredScrapes(t *testing.T) {
	const restored = store.BypassLateness | store.Imported | FromArchive
	p := newPairTest(t)
	for _, phase := range []int64{0, 5_000, 10_000} {
		for _, isElectedFirst := range []bool{false, true} {
			current := listScrapes(2, 15_000, phase, 32, 36)
			if isElectedFirst {
				p.send(0, current...)
			}
			p.send(restored, listScrapes(0, 15_000, 0, 0, 32)...)
			p.send(0, listScrapes(2, 15_000, phase, 12, 32)...)
			p.send(0, current...)
			values, _ := p.finishSeries()
			require.Len(t, values, 36, "phase %d, isElectedFirst %t", phase, isElectedFirst)
		}
	}
}
