package rpc

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/s2"
)

// A frame, in little-endian order:
//
//	| payload size u32 | timeout ms u32 | call ID u64 | acknowledged u32 | kind u8 | name size u8 | name | payload |
//
// name is the method of a request or message, and the errid.ID of an error,
// whose payload is the text. A timeout of 0 means none. acknowledged counts the
// frames, of the kinds that isCounted accepts, that the sender has received on this connection.
const frameHeaderSize = 22

type frameKind byte

const (
	kindRequest frameKind = iota + 1
	kindReply
	kindError
	kindCancel
	kindMessage
	// kindHello opens a connection of a shared lane. Its name is the lane, and its payload the dialer's address.
	kindHello
	// kindPing requests a kindPong, which carries only the acknowledgement. Its name is "" or faultNotice.
	kindPing
	kindPong
	// kindLargeReply has the size u32 of a reply, whose payload follows in frames of kindFragment,
	// each one S2 block.
	kindLargeReply
	kindFragment
	// kindFragmentAck answers each fragment.
	kindFragmentAck
	// kindAbort ends the large reply to a canceled call.
	kindAbort
)

// faultNotice says that the sender finds the direct link faulty. Release 7a90b46 ignores the name of a ping.
const faultNotice = "faulty"

// isCounted reports whether frames of the kind are part of the acknowledged count.
func (k frameKind) isCounted() bool {
	return k != kindPong && k != kindFragment && k != kindFragmentAck
}

// MaxPayloadBytes is the size limit of one request, reply or message.
const MaxPayloadBytes = 1 << 30

type frame struct {
	kind          frameKind
	callID        uint64
	timeoutMillis uint32
	ackedCount    uint32
	name          string
	payload       []byte
}

func (f frame) appendTo(buffer []byte) []byte { return append(f.appendHeader(buffer), f.payload...) }

// appendHeader appends all but the payload.
func (f frame) appendHeader(buffer []byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, f.timeoutMillis)
	buffer = binary.LittleEndian.AppendUint64(buffer, f.callID)
	buffer = binary.LittleEndian.AppendUint32(buffer, f.ackedCount)
	buffer = append(buffer, byte(f.kind), byte(len(f.name)))
	return append(buffer, f.name...)
}

func newLargeReplyFrame(callID uint64, size int) frame {
	return frame{kind: kindLargeReply, callID: callID, payload: binary.LittleEndian.AppendUint32(nil, uint32(size))}
}

// frameReader reads the frames of one stream.
type frameReader struct {
	input  *bufio.Reader
	header [frameHeaderSize]byte
	// largeReplies holds the incomplete ones by call ID. The capacity of each is its whole size.
	largeReplies map[uint64][]byte
	admitReply   func(callID uint64, size int) bool
}

func newFrameReader(stream io.Reader, admitReply func(callID uint64, size int) bool) *frameReader {
	return &frameReader{input: bufio.NewReaderSize(stream, 1024), largeReplies: map[uint64][]byte{}, admitReply: admitReply}
}

// readFrames passes each frame to receive, which owns the payload, until the stream fails.
// The last fragment of a large reply has the whole payload, and the others nil.
// admitReply precedes the allocation of a large reply. After false, all its fragments have the payload nil.
func readFrames(stream io.Reader, admitReply func(callID uint64, size int) bool, receive func(frame)) error {
	reader := newFrameReader(stream, admitReply)
	for {
		f, err := reader.readFrame()
		if err != nil {
			return err
		}
		receive(f)
	}
}

func (r *frameReader) readFrame() (f frame, err error) {
	header := r.header[:]
	if _, err := io.ReadFull(r.input, header); err != nil {
		return f, err
	}
	f = frame{
		kind:          frameKind(header[20]),
		ackedCount:    binary.LittleEndian.Uint32(header[16:]),
		callID:        binary.LittleEndian.Uint64(header[8:]),
		timeoutMillis: binary.LittleEndian.Uint32(header[4:]),
	}
	payloadSize, nameSize := int(binary.LittleEndian.Uint32(header)), int(header[21])
	if payloadSize > MaxPayloadBytes {
		return f, fmt.Errorf("frame payload of %d bytes exceeds the limit of %d", payloadSize, MaxPayloadBytes)
	}
	if f.kind == kindAbort {
		delete(r.largeReplies, f.callID)
	}
	if f.kind == kindFragment {
		f.payload, err = r.readFragment(f.callID, payloadSize)
		return f, err
	}
	body := make([]byte, nameSize+payloadSize)
	if _, err := io.ReadFull(r.input, body); err != nil {
		return f, err
	}
	f.name, f.payload = string(body[:nameSize]), body[nameSize:]
	if f.kind == kindLargeReply {
		if payloadSize != 4 || binary.LittleEndian.Uint32(f.payload) > MaxPayloadBytes {
			return f, fmt.Errorf("the reply to call %d has an invalid size", f.callID)
		}
		if size := int(binary.LittleEndian.Uint32(f.payload)); r.admitReply(f.callID, size) {
			r.largeReplies[f.callID] = make([]byte, 0, size)
		}
	}
	return f, nil
}

// readFragment returns the whole reply after its last fragment, and otherwise nil.
func (r *frameReader) readFragment(callID uint64, size int) ([]byte, error) {
	if size > s2.MaxEncodedLen(maxFragmentBytes) {
		return nil, fmt.Errorf("a fragment of the reply to call %d has the invalid size %d", callID, size)
	}
	block := bufferPool.Get().(*[]byte)
	defer recycleBuffer(block)
	*block = slices.Grow(*block, size)[:size]
	if _, err := io.ReadFull(r.input, *block); err != nil {
		return nil, err
	}
	reply, isAdmitted := r.largeReplies[callID]
	if !isAdmitted {
		return nil, nil
	}
	size, err := s2.DecodedLen(*block)
	if err != nil || size > cap(reply)-len(reply) {
		return nil, fmt.Errorf("a fragment of %d bytes exceeds the reply to call %d", size, callID)
	}
	if _, err := s2.Decode(reply[len(reply):len(reply)+size], *block); err != nil {
		return nil, fmt.Errorf("decode the reply to call %d: %w", callID, err)
	}
	reply = reply[:len(reply)+size]
	if len(reply) < cap(reply) {
		r.largeReplies[callID] = reply
		return nil, nil
	}
	delete(r.largeReplies, callID)
	return reply, nil
}
