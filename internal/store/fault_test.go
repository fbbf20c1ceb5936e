package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/panics"
)

func TestUnreadablePageIsReportedAsCorruption(t *testing.T) {
	var reported []error
	s := openTestStore(t, Options{OnCorruption: func(err error) { reported = append(reported, err) }})
	s.appendScrape(testStartTime, s.createHost("host", 50), Saved)
	s.advance(testStartTime)
	s.checkpoint()
	s.requireSampleCount(50)
	// A read past the end of a file raises SIGBUS, as an I/O error does.
	require.NoError(t, os.Truncate(filepath.Join(s.directory, s.files[0]), 0))

	err := panics.Catch(func() error {
		_, err := countSamples(s.Store, s.epoch)
		return err
	})
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, s.files[0])
	require.Equal(t, []error{err}, reported)
}
