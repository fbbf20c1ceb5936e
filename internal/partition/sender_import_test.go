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
