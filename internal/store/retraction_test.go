package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func TestRetractionIsALateChangeAndNoChangeOfHistory(t *testing.T) {
	s := openTestStore(t, Options{})
	ids := s.createHost("host", 3)
	s.appendScrape(1, ids, Saved)
	s.appendScrape(2, ids, Saved)
	s.appendScrape(3, ids, Saved)
	s.advance(10)
	before := s.LastBarrier()
	s.RetractSamples(runs.FromRange(ids[1], ids[1]+1), 2, 3)
	s.advance(10)
	s.checkpoint()
	s.reopen()
	s.requireSampleCount(7)

	reader, err := s.OpenReader(s.LastBarrier(), tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	require.Zero(t, reader.HistoryGeneration())
	for from, expected := range map[topology.Epoch][]LateChange{before: {{ID: ids[1], MinTime: 2, MaxTime: 3}}, reader.Epoch(): nil} {
		changes, err := reader.ListLateChanges(reader.Labels(ids[1]).Get("__name__"), from, reader.Epoch())
		require.NoError(t, err)
		require.Equal(t, expected, changes)
	}
}
