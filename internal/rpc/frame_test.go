package rpc

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFrameRoundTrip(f *testing.F) {
	f.Add(byte(kindRequest), uint64(7), uint32(1000), "lane.name", []byte("payload"))
	f.Add(byte(kindCancel), uint64(1)<<63, uint32(0), "", []byte{})
	f.Fuzz(func(t *testing.T, kind byte, callID uint64, timeoutMillis uint32, name string, payload []byte) {
		expected := frame{frameKind(kind), callID, timeoutMillis, name[:min(len(name), 255)], append([]byte{}, payload...)}
		encoded := expected.appendTo(expected.appendTo(nil))
		var decoded []frame
		err := readFrames(bytes.NewReader(encoded[:len(encoded)-1]), func(f frame) { decoded = append(decoded, f) })
		require.Contains(t, []error{io.EOF, io.ErrUnexpectedEOF}, err)
		require.Equal(t, []frame{expected}, decoded)
	})
}
