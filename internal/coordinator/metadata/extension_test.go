package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/internal/watermark"
)

func TestForcedRecoveryEndsAnExtensionThatALostEpochMayHaveEnded(t *testing.T) {
	for survivorsNumber, expectedLength := range map[uint64]int64{5: 900_000, 6: 0} {
		state := NewState(&Catalog{})
		state.Opened = Opened{Epoch: topology.Epoch{Number: 5}, Lateness: topology.MaxLateness + 900_000, Extension: watermark.Extension{Length: 900_000}}
		state, err := state.Apply(Command{SkipAhead: &topology.Epoch{Number: survivorsNumber}})
		require.NoError(t, err)
		require.Equal(t, expectedLength, state.Opened.Extension.Length)
		require.Equal(t, topology.MaxLateness+expectedLength, state.Opened.Lateness)
	}
}
