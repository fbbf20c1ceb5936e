package ingest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
)

func TestPanicWhileResolvingSeriesFailsTheShare(t *testing.T) {
	var failed share
	_, isResolved := resolveSamples(new(partition.WriteEncoder), nil, &failed)
	require.False(t, isResolved)
	require.ErrorIs(t, failed.reply.err, ErrUnavailable)
}
