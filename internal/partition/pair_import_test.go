package partition

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition/pair"
	"panedb/internal/store"
)

func TestRestoredPageThatContinuesTheStoredSamplesLosesNothing(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		// The sender has an election, and the second page starts 16 s after the end of the first.
		live := listScrapes(1, 30_000, 0, 0, 6)
		p.deliverLive(live, nil)
		pages := [][]delivery{listScrapes(0, 30_000, 0, 6, 10), listScrapes(0, 30_000, -14_000, 10, 12)}
		for _, page := range pages {
			p.send(store.BypassLateness|store.Imported|FromArchive, page...)
		}
		values, _ := p.finishSeries()
		require.Len(t, values, 12)
	})
}

func TestSoleSenderLosesNoSampleBesideRestoredOnes(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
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
	})
}

func TestPagesOfAPairThatTakeTurnsDoubleNoScrapeAtTheirEnds(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const imported = store.BypassLateness | store.Imported | FromArchive
		for page := range int64(3) {
			p.send(imported, listScrapes(1, 15_000, 0, 20*page, 20*page+20)...)
			p.send(imported, listScrapes(2, 15_000, 13_000, 20*page, 20*page+20)...)
		}
		values, _ := p.finishSeries()
		require.Len(t, values, 60)
	})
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

// The live sender delivers a part of its scrapes before those of the other are restored or imported, and the rest afterwards.
func TestBacklogDoesNotDoubleArchivedScrapesOfAnotherSender(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		const interval = 10_000
		for seed := range uint64(300) {
			random := rand.New(rand.NewPCG(seed, 15))
			p.isRestore = seed%3 != 0
			p.advanceWatermark(0)
			start, earlyCount := random.Int64N(12), []int{0, 2 + random.IntN(23)}[random.IntN(2)]
			archived := listScrapes([]SenderID{1, 1, pair.SeveralSenders}[seed%3], interval, 0, start, 20)
			live := listScrapes(2, interval, 1+random.Int64N(interval-1), 5, 30)
			for _, sent := range live[:earlyCount] {
				p.send(0, sent)
			}
			p.send(store.BypassLateness|store.Imported|FromArchive, archived[:len(archived)-6]...)
			p.send(FromArchive, archived[len(archived)-6:]...)
			if seed%10 == 0 {
				p.restart()
			}
			p.send(0, live[earlyCount:]...)
			values, _ := p.finishSeries()
			requireGaps(t, values, interval*3/4, 2*interval+takeoverDelay, "seed", seed)
			require.Equal(t, live[len(live)-1].offset, values[len(values)-1].offset, "seed %d", seed)
		}
	})
}

func TestIrregularSamplesWithTheSenderOfTheirBackupAllStay(t *testing.T) {
	runAtEachVersion(t, func(t *testing.T, p *pairTest) {
		p.isRestore = true
		for _, sender := range []SenderID{1, pair.SeveralSenders} {
			p.send(store.BypassLateness|store.Imported|FromArchive, listScrapes(sender, 60_000, 0, 0, 4)...)
			p.send(FromArchive, delivery{sender: sender, offset: 65_000}, delivery{sender: sender, offset: 115_000})
			require.Equal(t, []SenderID{sender}, p.local.FindSenders([]store.SeriesID{store.SeriesID(p.seriesNumber)}))
			p.send(0, listScrapes(1, 60_000, 7_000, 0, 4)...)
			values, _ := p.finishSeries()
			require.Len(t, values, map[SenderID]int{1: 10, pair.SeveralSenders: 6}[sender])
		}
	})
}
