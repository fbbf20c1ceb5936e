package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/transfer"
	"panedb/internal/errid"
	"panedb/internal/topology"
)

func TestBackupLeavesAReplicaThatDoesNotReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &targetSession{session: session{progress: new(Progress)}, nodeTimeout: uploaderTimeout}
		waitForTimeout := func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		start := time.Now()
		require.ErrorIs(t, s.retryRequest(t.Context(), transfer.Request{Operation: transfer.Pin}, waitForTimeout), transfer.ErrFilesLost)
		require.Equal(t, requestTimeout, time.Since(start))

		err := s.retryRequest(t.Context(), transfer.Request{Operation: transfer.Hash}, waitForTimeout)
		require.Error(t, err)
		require.NotErrorIs(t, err, transfer.ErrFilesLost, "a slow store is no reason to upload the files of another replica")
	})
}

func TestPanicInATransferIsAnError(t *testing.T) {
	err := visitPartitions(t.Context(), 2, func(int) topology.NodeID { return 1 }, func(context.Context, int) error { panic("defect") })
	require.ErrorIs(t, err, errid.ErrInternal)
}
