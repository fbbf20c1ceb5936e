package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator"
	"panedb/internal/ingest"
	"panedb/internal/rpc"
)

func TestTextImportIsNotRepeatedAfterAnUnknownOutcome(t *testing.T) {
	for _, test := range []struct {
		path          string
		err           error
		expectedCount int
	}{
		{ingest.TextImportPath, rpc.ErrUnreachable, 1},
		{ingest.TextImportPath, rpc.ErrOverloaded, 1},
		{ingest.TextImportPath, context.DeadlineExceeded, 1},
		{ingest.TextImportPath, coordinator.ErrNotReady, maxProxyAttempts},
		{ingest.RemoteWritePath, rpc.ErrUnreachable, maxProxyAttempts},
		{ingest.RemoteWritePath, nil, 1},
	} {
		callCount := 0
		_, err := offerRequest(test.path, 5, func(int) ([]byte, error) {
			callCount++
			return nil, test.err
		})
		require.Equal(t, test.err, err)
		require.Equal(t, test.expectedCount, callCount, test)
	}
}
