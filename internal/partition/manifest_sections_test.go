package partition

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

type counterSection struct{ value uint64 }

func (c *counterSection) isEmpty() bool                { return c.value == 0 }
func (c *counterSection) encode(encoder *wire.Encoder) { encoder.Uvarint(c.value) }
func (c *counterSection) decode(decoder *wire.Decoder) { c.value = decoder.Uvarint() }

func TestManifestSectionsAreWrittenOnlyWithState(t *testing.T) {
	first, second := &counterSection{}, &counterSection{}
	sections := map[sectionID]manifestSection{sectionDeletionCount: first, sectionAlertState: second}
	var encoder wire.Encoder
	encodeSections(&encoder, sections)
	require.Equal(t, []byte{0}, encoder.Bytes)

	second.value, encoder.Bytes = 300, nil
	encodeSections(&encoder, sections)
	second.value = 0
	decoder := wire.NewDecoder(encoder.Bytes)
	decodeSections(decoder, sections)
	require.NoError(t, decoder.Finish())
	require.Equal(t, []uint64{0, 300}, []uint64{first.value, second.value})

	decoder = wire.NewDecoder(encoder.Bytes)
	decodeSections(decoder, map[sectionID]manifestSection{sectionDeletionCount: first})
	require.ErrorContains(t, decoder.Finish(), "unknown section 2")
}

func TestManifestVersionRisesWithTheFirstCommandOfClusterVersion3(t *testing.T) {
	p := newPairTest(t)
	for index, step := range []struct {
		flags           store.Flags
		expectedVersion byte
	}{{0, manifestVersionOfClusterVersion2}, {UsesVersion3, manifestVersionOfClusterVersion3}, {0, manifestVersionOfClusterVersion3}} {
		require.Nil(t, applyCommand(p.local, encodeSamples(p.local, step.flags, testSample{"a", int64(index), 1})))
		p.restart()
		snapshot, err := p.local.Checkpoint()()
		require.NoError(t, err)
		require.Equal(t, step.expectedVersion, snapshot.Manifest[0])
	}
}

func newVersion8PairTest(t *testing.T) *pairTest {
	p := newPairTest(t)
	require.Nil(t, applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion8, topology.Epoch{Number: 1}, math.MinInt64, newDefaultRequest(0))))
	return p
}

func TestCheckpointKeepsClusterVersion8(t *testing.T) {
	for p, expected := range map[*pairTest]bool{newVersion6PairTest(t): false, newVersion8PairTest(t): true} {
		p.restart()
		require.Equal(t, expected, p.local.hasVersion8)
	}
}
