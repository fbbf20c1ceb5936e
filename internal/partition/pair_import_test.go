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

func TestSoleSenderLosesNoSampleBesideRestoredOnes(t *testing.T) {
	p := newPairTest(t)
	for _, isElectedFirst := range []bool{false, true} {
		current := listScrapes(1, 30_000, 0, 4, 5)
		if isElectedFirst {
			p.send(0, current...)
		}
		p.send(store.BypassLateness|store.Imported|FromArchive, listScrapes(0, 30_000, 0, 0, 4)...)
		p.send(0, current...)
		p.send(0, listScrapes(1, 30_000, 5_000, 0, 4)...)
		values, _ := p.finishSeries()
		require.Len(t, values, 9, "isElectedFirst %t", isElectedFirst)
	}
}

func TestPagesOfAPairThatTakeTurnsDoubleNoScrapeAtTheirEnds(t *testing.T) {
	const imported = store.BypassLateness | store.Imported | FromArchive
	p := newPairTest(t)
	for page := range int64(3) {
		p.send(imported, listScrapes(1, 15_000, 0, 20*page, 20*page+20)...)
		p.send(imported, listScrapes(2, 15_000, 13_000, 20*page, 20*page+20)...)
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 60)
}

func TestRestoredDuplicateAheadOfTheWatermarkCountsAsProgress(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	applyBarrier(t, local, 1, 30_000)
	for _, test := range []struct {
		sample            testSample
		flags             store.Flags
		expectedProducers int
	}{
		{testSample{"resent", 45_000, 1}, 0, 0},
		{testSample{"behind", 30_000, 1}, FromArchive, 0},
		{testSample{"ahead", 45_000, 1}, FromArchive, 1},
	} {
		for _, flags := range []store.Flags{store.BypassLateness | store.Imported | FromArchive, test.flags} {
			samples, encoder := newSamples(flags, test.sample), new(WriteEncoder)
			require.Nil(t, applyCommand(local, encoder.Encode(&samples, encoder.FindNewSeries(local, &samples))))
		}
		require.Equal(t, test.expectedProducers, local.producers.CountProducers(), "%v", test.sample)
	}
}
