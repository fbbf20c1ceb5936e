package partition

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/store"
)

func TestUnreadablePageFailsTheReplicaAndNotTheProcess(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	var reported []replica.GroupID
	local.set.SetCorruptionHandler(func(group replica.GroupID, _ error) { reported = append(reported, group) })
	require.Nil(t, applySamples(local, testSample{"a", 1, 10}))
	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	for _, name := range snapshot.Files {
		// A read past the end of a file raises SIGBUS, as an I/O error does.
		require.NoError(t, os.Truncate(filepath.Join(directory, name), 0))
	}
	require.ErrorIs(t, applySamples(local, testSample{"a", 1, 10}).(error), store.ErrCorrupt)
	require.ErrorIs(t, local.Err(), store.ErrCorrupt)
	require.Equal(t, []replica.GroupID{replica.PartitionGroup(testPartition)}, reported)
}
