package partition

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition/selection"
	"panedb/internal/wire"
)

// decodeSection returns nil for an unknown id.
func decodeSection(id sectionID, content []byte) (manifestSection, error) {
	section, decoder := (&Replica{hasVersion3: true}).listSections()[id], wire.NewDecoder(content)
	if section != nil {
		section.decode(decoder)
	}
	return section, decoder.Finish()
}

// FuzzDecodeSection requires that no section panics, and that each reads what it writes.
func FuzzDecodeSection(f *testing.F) {
	for id := range new(Replica).listSections() {
		for _, content := range [][]byte{make([]byte, 4), slices.Repeat([]byte{1}, 12), slices.Repeat([]byte{2, 1, 0}, 12)} {
			f.Add(byte(id), content)
		}
	}
	f.Fuzz(func(t *testing.T, id byte, content []byte) {
		if section, err := decodeSection(sectionID(id), content); section != nil && err == nil && !section.isEmpty() {
			var encoder wire.Encoder
			section.encode(&encoder)
			_, err = decodeSection(sectionID(id), encoder.Bytes)
			require.NoError(t, err)
		}
	})
}

func FuzzDecodeDeletionAndInstall(f *testing.F) {
	var encoder wire.Encoder
	selection.EncodeDeletion(&encoder, selection.Deletion{})
	f.Add(encoder.Bytes)
	f.Fuzz(func(t *testing.T, command []byte) {
		decodeInstall(wire.NewDecoder(command))
		decoder := wire.NewDecoder(command)
		deletion := selection.DecodeDeletion(decoder)
		if decoder.Err() != nil {
			return
		}
		var first, second wire.Encoder
		selection.EncodeDeletion(&first, deletion)
		selection.EncodeDeletion(&second, selection.DecodeDeletion(wire.NewDecoder(first.Bytes)))
		require.Equal(t, first.Bytes, second.Bytes)
	})
}
