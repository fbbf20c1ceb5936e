package partition

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/topology"
)

func TestAdmittedInstrumentsAreALookbackApartInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var table instrumentTable
		var admitted []ownership
		for range 30 {
			fingerprint, timestamp := rapid.Uint64Range(1, 3).Draw(t, "fingerprint"), rapid.Int64Range(0, 40).Draw(t, "minute")*60_000
			if table.admitSample(0, fingerprint, timestamp) {
				admitted = append(admitted, ownership{fingerprint, timestamp, timestamp})
			} else {
				require.True(t, slices.ContainsFunc(admitted, func(other ownership) bool { return other.fingerprint != fingerprint }))
			}
		}
		for _, sample := range admitted {
			require.True(t, table.admitSample(0, sample.fingerprint, sample.minTime), "a resend is refused")
			require.False(t, slices.ContainsFunc(admitted, func(other ownership) bool {
				return other.fingerprint != sample.fingerprint && other.minTime >= sample.minTime && other.minTime-sample.minTime < topology.LookbackDelta
			}))
		}
	})
}

func TestOwnershipSurvivesACheckpointAndExpires(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	applyPoint := func(fingerprint uint64, offset int64) any {
		samples := newSamples(UsesVersion3, testSample{"a", offset, 1})
		samples.Instruments = []uint64{fingerprint}
		var encoder WriteEncoder
		return applyCommand(local, encoder.Encode(&samples, encoder.FindNewSeries(local, &samples)))
	}
	require.Nil(t, applyPoint(1, 1000))
	applyBarrier(t, local, 1, topology.LookbackDelta+topology.MaxLateness)
	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())
	require.Zero(t, local.set.instrumentMemory.GetUsedBytes())

	local = openTestReplica(t, directory, snapshot.Manifest)
	require.EqualValues(t, ownershipPageBytes, local.set.instrumentMemory.GetUsedBytes())
	require.Equal(t, SampleCount{Total: 1}, applyPoint(2, topology.LookbackDelta).(*WriteResult).Collision)
	epoch := applyBarrier(t, local, 2, 2*topology.LookbackDelta+topology.MaxLateness)
	require.Equal(t, []testSample{{"a", 1000, 1}}, readSamples(t, local, epoch))
	require.True(t, local.instruments.isEmpty())
	require.Zero(t, local.set.instrumentMemory.GetUsedBytes())
}
