package partition

import (
	"testing"

	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/wire"
)

func TestRulesOfThePreviousReleaseGetTheProducersThatAreBehind(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	for _, timestamp := range []int64{-15_000, 0, 15_000} {
		require.Nil(t, applySamples(local, testSample{"stalled", timestamp, 1}))
	}
	applyBarrier(t, local, 1, 45_000)
	call := func(isRelayed bool) ([]byte, error) {
		request := wire.Encoder{Bytes: []byte{2, 1}}
		request.Varint(local.LastBarrier().Watermark)
		request.Bool(isRelayed)
		return local.set.HandleLegacyBehindCall(t.Context(), append(request.Bytes, 1, byte(testPartition)))
	}
	reply, err := call(false)
	require.NoError(t, err)
	job, _ := local.store.FindLabelValue(0, model.JobLabel)
	expected := wire.Encoder{Bytes: []byte{2, 1}}
	expected.Text(job)
	expected.Text("stalled")
	expected.Varint(startTime + 29_999)
	expected.Varint(startTime - 15_000)
	require.Equal(t, append(expected.Bytes, 0, 0), reply)

	_, err = call(true)
	require.ErrorIs(t, err, store.ErrEpochUnavailable)
}
