package operator_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

// withheldScrapes is the number of scrapes per host among which some are late.
const withheldScrapes = 28

// withholdScrapes appends withheldScrapes scrapes of every host, except for a
// random fraction of whole scrapes, which it returns with the new watermark.
func (p *partitionBenchmark) withholdScrapes(b *testing.B, fraction float64) (late sampleBatch, watermark int64) {
	first := recentStart/scrapeInterval + recentScrapes
	isLate := func(timestamp int64) bool { return fleet.ToUnit(fleet.Hash(1, uint64(timestamp))) < fraction }
	for round, batch := range p.generateScrapes(first, withheldScrapes, isLate, &late) {
		watermark = (first + int64(round) - 1) * scrapeInterval / pane * pane
		if p.applyBatch(batch, watermark); p.store.NeedsCheckpoint() {
			_, _, err := p.store.Checkpoint()()
			require.NoError(b, err)
		}
	}
	return late, watermark
}

// BenchmarkCorrection reports the CPU time of the corrections of one epoch, for
// late scrapes of any age, in one of the 64 partitions of the Moraine workload. 625
// scrapes are its share of 20 million samples. Run it as BenchmarkPartition.
func BenchmarkCorrection(b *testing.B) {
	p := loadPartition(b)
	summaries := p.listSummaries(b, true, querymix.Alert, querymix.Service, querymix.Fleet)
	withheld, watermark := p.withholdScrapes(b, 0.03)
	var timestamps []int64
	scrapes := map[int64]*sampleBatch{}
	for i, timestamp := range withheld.timestamps {
		if scrapes[timestamp] == nil && timestamp <= watermark {
			scrapes[timestamp], timestamps = &sampleBatch{}, append(timestamps, timestamp)
		}
		if scrape := scrapes[timestamp]; scrape != nil {
			scrape.add(timestamp, withheld.ids[i], withheld.values[i])
		}
	}
	// The first is the newest, as a reordered scrape is.
	newest := slices.Index(timestamps, slices.Max(timestamps))
	timestamps[0], timestamps[newest] = timestamps[newest], timestamps[0]
	for _, size := range []struct {
		name        string
		scrapeCount int
	}{{"none", 0}, {"reordered", 1}, {"2", 2}, {"50", 50}, {"625", 625}} {
		var late sampleBatch
		for _, timestamp := range timestamps[:size.scrapeCount] {
			for i, id := range scrapes[timestamp].ids {
				late.add(timestamp, id, scrapes[timestamp].values[i])
			}
		}
		timestamps, p.epochs = timestamps[size.scrapeCount:], []topology.Epoch{p.store.LastBarrier()}
		p.applyBatch(late, watermark)
		b.Run("scrapes="+size.name, func(b *testing.B) {
			p.runRepeatedly(b, newRequests(summaries, operator.Request{CorrectionSteps: p.listPanes(0, 241), Recurring: true}))
		})
	}
}

// BenchmarkBacklog compares the correction of a 90 s backlog of half of the hosts with
// closing those panes on time for all. Run it as BenchmarkPartition.
func BenchmarkBacklog(b *testing.B) {
	const backlogPaneCount, scrapeCount = 6, 5
	p := loadPartition(b)
	summaries := p.listSummaries(b, true, querymix.Alert, querymix.Service, querymix.Fleet)
	first := recentStart/scrapeInterval + recentScrapes
	watermark := (first + scrapeCount) * scrapeInterval / pane * pane
	// The phase of its scrapes identifies a host.
	isLate := func(timestamp int64) bool {
		return timestamp > watermark-backlogPaneCount*pane && timestamp%scrapeInterval < scrapeInterval/2
	}
	var late sampleBatch
	for _, batch := range p.generateScrapes(first, scrapeCount, isLate, &late) {
		p.applyBatch(batch, p.store.LastBarrier().Watermark)
	}
	p.epochs = nil
	p.applyBatch(sampleBatch{}, watermark)
	p.applyBatch(late, watermark)
	b.Run("on-time", func(b *testing.B) { p.runPaneCloses(b, summaries) })
	b.Run("corrected", func(b *testing.B) {
		p.runRepeatedly(b, newRequests(summaries, operator.Request{CorrectionSteps: p.listPanes(0, 241), Recurring: true}))
	})
	b.Run("recomputed", func(b *testing.B) {
		p.runRepeatedly(b, newRequests(summaries, operator.Request{Steps: p.listPanes(0, backlogPaneCount), Recurring: true}))
	})
}
