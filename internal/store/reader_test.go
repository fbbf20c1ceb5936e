package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIdleReaderReleasesSealedHeads(t *testing.T) {
	s := openTestStore(t, Options{})
	ids := s.createHost("host", 1)
	s.appendScrape(1, ids, Saved)
	s.advance(2)
	sealed := s.writer.head
	reader, err := s.OpenReader(s.epoch)
	require.NoError(t, err)
	defer reader.Close()
	s.appendScrape(2, ids, Saved)
	countReferencesAfterCheckpoint := func() int32 {
		s.checkpoint()
		s.refreshWriterView()
		s.background.Wait()
		return sealed.references.Load()
	}

	visitCount := 0
	require.NoError(t, reader.Scan(ids, 0, 2, func(int, *Samples) {
		visitCount++
		require.Positive(t, countReferencesAfterCheckpoint(), "a running call keeps its view")
	}))
	require.Equal(t, 1, visitCount)
	var table LabelTable
	table.Load(reader, ids)
	require.Positive(t, countReferencesAfterCheckpoint(), "a LabelTable keeps its view")
	table.Clear()
	require.Zero(t, countReferencesAfterCheckpoint())

	samples, err := scanSamples(reader, ids, 0, 2)
	require.NoError(t, err)
	require.Len(t, samples[0], 1, "the late sample belongs to the next epoch")
}
