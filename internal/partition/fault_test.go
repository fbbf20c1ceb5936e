package partition

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/store"
)

func TestUnreadablePageFailsTheReplicaAndNotTheProcess(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	reported := make(chan replica.GroupID, 2)
	local.set.SetCorruptionHandler(func(group replica.GroupID, _ error) { reported <- group })
	require.Nil(t, applySamples(local, testSample{"a", 1, 10}))
	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	for _, name := range snapshot.Files {
		// A read past the end of a file raises SIGBUS, as an I/O error does.
		require.NoError(t, os.Truncate(filepath.Join(directory, name), 0))
	}
	require.ErrorIs(t, applySamples(local, testSample{"a", 1, 10}).(error), store.ErrCorrupt)
	require.ErrorIs(t, local.Err(), store.ErrCorrupt)
	// The store's background work can read the page first, and then makes the report.
	require.Eventually(t, func() bool { return len(reported) > 0 }, time.Minute, time.Millisecond)
	require.Equal(t, replica.PartitionGroup(testPartition), <-reported)
	require.Empty(t, reported)
}
