package rpc

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
)

func admitAnyReply(uint64, int) bool { return true }

func FuzzFrameRoundTrip(f *testing.F) {
	f.Add(byte(kindRequest), uint64(7), uint32(1000), "lane.name", []byte("payload"))
	f.Add(byte(kindCancel), uint64(1)<<63, uint32(0), "", []byte{})
	f.Fuzz(func(t *testing.T, kind byte, callID uint64, timeoutMillis uint32, name string, payload []byte) {
		expected := frame{frameKind(kind), callID, timeoutMillis, ^timeoutMillis, name[:min(len(name), 255)], append([]byte{}, payload...)}
		encoded := expected.appendTo(expected.appendTo(nil))
		var decoded []frame
		err := readFrames(bytes.NewReader(encoded[:len(encoded)-1]), admitAnyReply, func(f frame) { decoded = append(decoded, f) })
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

func TestSmallFramesPassBetweenTheFragmentsOfLargeReplies(t *testing.T) {
	memory := (*budget.Budget)(nil).NewAccount("test", budget.ClassWrite)
	queue, payloads := newFrameQueue(memory), map[uint64][]byte{}
	queue.window.extraBytes = maxWindowBytes
	for callID, size := range []int{5*maxFragmentBytes + 1, 2 * maxFragmentBytes, maxFragmentBytes} {
		payloads[uint64(callID)] = make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(callID)}).Read(payloads[uint64(callID)])
		require.NoError(t, queue.pushReply(frame{kind: kindReply, callID: uint64(callID), payload: payloads[uint64(callID)]}))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var stream bytes.Buffer
	require.ErrorIs(t, queue.writeTo(ctx, &stream), context.Canceled)
	require.Zero(t, memory.GetUsedBytes())

	var order []uint64
	peer := newFrameQueue(memory)
	require.ErrorIs(t, readFrames(&stream, admitAnyReply, func(f frame) {
		peer.recordReceived(f)
		if f.kind != kindLargeReply && f.payload != nil {
			require.True(t, bytes.Equal(payloads[f.callID], f.payload))
			order = append(order, f.callID)
		}
	}), io.EOF)
	require.Equal(t, []uint64{2, 1, 0}, order)
	require.Equal(t, queue.sentCount.Load(), peer.receivedCount.Load())
}

func TestLargeRepliesGoShortestFirstAndCanceledOnesAreDropped(t *testing.T) {
	memory := budget.New(1<<30).NewAccount("peer-messages", budget.ClassWrite)
	queue := newFrameQueue(memory)
	for callID, fragmentCount := range []int{9, 2, 5, 3} {
		payload := bytes.Repeat([]byte{byte(callID)}, fragmentCount*maxFragmentBytes)
		require.NoError(t, queue.pushReply(frame{kind: kindReply, callID: uint64(callID), payload: payload}))
	}
	queue.cancelReply(2)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var stream bytes.Buffer
	require.ErrorIs(t, queue.writeTo(ctx, &stream), context.Canceled)
	require.Less(t, stream.Len(), maxFragmentBytes)
	require.Zero(t, memory.GetUsedBytes())

	var fragmentCounts []int
	require.ErrorIs(t, readFrames(&stream, admitAnyReply, func(f frame) {
		if f.kind == kindFragment && f.payload != nil {
			fragmentCounts = append(fragmentCounts, bytes.Count(f.payload, []byte{byte(f.callID)})/maxFragmentBytes)
		}
	}), io.EOF)
	require.Equal(t, []int{2, 3, 9}, fragmentCounts)
}
