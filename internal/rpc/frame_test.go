package rpc

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
)

func FuzzFrameRoundTrip(f *testing.F) {
	f.Add(byte(kindRequest), uint64(7), uint32(1000), "lane.name", []byte("payload"))
	f.Add(byte(kindCancel), uint64(1)<<63, uint32(0), "", []byte{})
	f.Fuzz(func(t *testing.T, kind byte, callID uint64, timeoutMillis uint32, name string, payload []byte) {
		expected := frame{frameKind(kind), callID, timeoutMillis, ^timeoutMillis, name[:min(len(name), 255)], append([]byte{}, payload...)}
		encoded := expected.appendTo(expected.appendTo(nil))
		var decoded []frame
		err := readFrames(bytes.NewReader(encoded[:len(encoded)-1]), func(f frame) { decoded = append(decoded, f) })
		require.Contains(t, []error{io.EOF, io.ErrUnexpectedEOF}, err)
		require.Equal(t, []frame{expected}, decoded)
	})
}

func TestOnlyLargeRepliesAreRefusedByTheBudget(t *testing.T) {
	memory := budget.New(3*reservedReplyBytes).NewAccount("test", budget.ClassWrite)
	first, second := newFrameQueue(memory), newFrameQueue(memory)
	large, small := frame{payload: make([]byte, 3*reservedReplyBytes-frameHeaderSize)}, frame{payload: []byte("reply")}
	require.NoError(t, first.pushReply(large))
	require.ErrorIs(t, first.pushReply(small), budget.ErrExhausted)
	require.ErrorIs(t, second.pushReply(large), budget.ErrExhausted)
	require.NoError(t, second.pushReply(small))
	require.NoError(t, second.pushRequest(large))

	first.close(io.EOF)
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	require.ErrorIs(t, second.writeTo(t.Context(), writer), io.ErrClosedPipe)
	require.Zero(t, memory.GetUsedBytes())
}
