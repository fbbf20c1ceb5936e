package replica

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"pgregory.net/rapid"

	"panedb/internal/replica/consensus"
)

func TestSnapshotHeaderRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		header := &snapshotHeader{
			clusterID:  rapid.String().Draw(t, "cluster"),
			group:      GroupID(rapid.Uint32().Draw(t, "group")),
			request:    rapid.Make[consensus.SnapshotRequest]().Draw(t, "request"),
			transferID: rapid.Uint64().Draw(t, "transfer"),
			address:    rapid.String().Draw(t, "address"),
			descriptor: descriptor{generation: rapid.Uint64().Draw(t, "generation")},
		}
		header.descriptor.Position = rapid.Make[consensus.Position]().Draw(t, "position")
		header.descriptor.Known.Voters = rapid.SliceOfN(rapid.Make[consensus.ReplicaID](), 1, 5).Draw(t, "voters")
		if rapid.Bool().Draw(t, "has manifest") {
			header.descriptor.manifest = append([]byte{}, rapid.SliceOf(rapid.Byte()).Draw(t, "manifest")...)
		}
		for _, name := range rapid.SliceOf(rapid.StringMatching(`[a-z]{1,8}(/[a-z]{1,8})?`)).Draw(t, "names") {
			header.descriptor.files = append(header.descriptor.files, fileDescriptor{name, fileContents{int64(len(name)), xxh3.HashString128(name)}})
		}
		decoded, err := decodeSnapshotHeader(header.encode())
		require.NoError(t, err)
		require.Equal(t, header, decoded)

		data := header.descriptor.encode()
		data[rapid.IntRange(0, len(data)-1).Draw(t, "corrupt offset")] ^= 1
		_, err = decodeDescriptor(data)
		require.ErrorIs(t, err, errDescriptorChecksum)
	})
}

func TestDescriptorRejectsFileOutsideItsDirectory(t *testing.T) {
	_, err := decodeDescriptor((&descriptor{files: []fileDescriptor{{name: "../checkpoint"}}}).encode())
	require.ErrorContains(t, err, "outside the state machine's directory")
}

func FuzzDecoders(f *testing.F) {
	example := descriptor{manifest: []byte("manifest"), files: []fileDescriptor{{name: "a"}}}
	f.Add(example.encode()[:len(example.encode())-8])
	f.Add((&snapshotHeader{descriptor: example}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = decodeMessageFrame(data, nil)
		_, _ = decodeSnapshotHeader(data)
		if decoded, err := decodeDescriptor(binary.LittleEndian.AppendUint64(data[:len(data):len(data)], xxh3.Hash(data))); err == nil {
			again, err := decodeDescriptor(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
