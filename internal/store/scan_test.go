package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"panedb/internal/tenant"

	"github.com/stretchr/testify/require"
)

// Hosts whose series were created in interleaved parts are scanned as one batch each,
// from blocks and the head, and their labels are read from segments and the memtable.
func TestInterleavedSeriesFormBatches(t *testing.T) {
	const hostCount, seriesCount, scrapeCount = 3, 300, 6
	s := openTestStore(t, Options{})
	hosts := make([][]SeriesID, hostCount)
	for index := range seriesCount {
		for host := range hosts {
			hosts[host] = append(hosts[host], s.CreateSeries(newTestKey(fmt.Sprint("host-", host), index)))
		}
	}
	for scrape := range int64(scrapeCount) {
		for host, ids := range hosts {
			s.appendScrape(1000*scrape+int64(host), ids, Saved)
		}
		if scrape%2 == 0 {
			s.checkpoint()
		}
	}
	added := s.createHost("added", 20)
	s.advance(1000 * scrapeCount)
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()

	var expected []SeriesID
	for _, ids := range hosts {
		expected = append(expected, ids[:40]...)
	}
	ids := reader.GroupByProducer(slices.Sorted(slices.Values(expected)))
	require.Equal(t, expected, ids)
	var lengths []int
	require.NoError(t, reader.ScanBatches(ids, 1000, 1000*scrapeCount, func(first int, batch *Samples) {
		lengths = append(lengths, batch.SeriesCount)
		require.Len(t, batch.Timestamps, scrapeCount-1)
		for index := range batch.SeriesCount {
			for i, timestamp := range batch.Timestamps {
				require.Equal(t, computeValue(ids[first+index], timestamp), batch.GetValues(index)[i])
			}
		}
	}))
	require.Equal(t, []int{40, 40, 40}, lengths)

	ids = slices.Concat(hosts[0], added, hosts[2], []SeriesID{NoSeries - 1})
	rand.New(rand.NewPCG(1, 1)).Shuffle(len(ids)/2, func(i, j int) { ids[2*i], ids[2*j] = ids[2*j], ids[2*i] })
	var column LabelColumn
	var table LabelTable
	table.Load(reader, ids)
	rows, ends := table.ReadRows(nil, []int32{0})
	for i, id := range ids {
		require.True(t, slices.Equal(reader.AppendLabels(nil, id), rows[ends[i]:ends[i+1]]), "series %d", id)
	}
	for _, name := range []string{"__name__", "index", "instance", "missing"} {
		table.ReadColumn(&column, name)
		require.Len(t, column.Indexes, len(ids))
		for i, id := range ids {
			require.Equal(t, reader.LabelValue(id, name), column.Values[column.Indexes[i]])
		}
	}
}
