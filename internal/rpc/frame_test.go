package rpc

import (
	"bytes"
	"io"
	"sync/atomic"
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

func TestQueuesShareTheReplyLimit(t *testing.T) {
	const limitBytes = 3 * reservedReplyBytes
	var totalBytes atomic.Int64
	first, second := newFrameQueue(&totalBytes), newFrameQueue(&totalBytes)
	large, small := frame{payload: make([]byte, limitBytes)}, frame{payload: []byte("reply")}
	require.NoError(t, first.pushReply(large, limitBytes))
	require.ErrorIs(t, first.pushReply(small, limitBytes), ErrOverloaded)
	require.ErrorIs(t, second.pushReply(large, limitBytes), ErrOverloaded)
	require.NoError(t, second.pushReply(small, limitBytes))

	first.close(io.EOF)
	require.NoError(t, second.pushReply(large, limitBytes))
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	require.ErrorIs(t, second.writeTo(t.Context(), writer), io.ErrClosedPipe)
	require.Zero(t, totalBytes.Load())
}
