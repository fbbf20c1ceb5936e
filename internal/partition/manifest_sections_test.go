package partition

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	require.False(t, encodeSections(&encoder, sections))
	require.Empty(t, encoder.Bytes)

	second.value = 300
	require.True(t, encodeSections(&encoder, sections))
	second.value = 0
	decoder := wire.NewDecoder(encoder.Bytes)
	decodeSections(decoder, sections)
	require.NoError(t, decoder.Finish())
	require.Equal(t, []uint64{0, 300}, []uint64{first.value, second.value})

	decoder = wire.NewDecoder(encoder.Bytes)
	decodeSections(decoder, map[sectionID]manifestSection{sectionDeletionCount: first})
	require.ErrorContains(t, decoder.Finish(), "unknown section 2")
}
