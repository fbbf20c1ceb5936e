package wal

import (
	"encoding/binary"
	"hash/crc32"

	"panedb/internal/replica/consensus"
	"panedb/internal/wire"
)

// A segment is a sequence of frames. Fixed-width integers are little-endian
// uint32, the others uvarints. Checksums are CRC-32C.
//
//	frame   | body size u32 | body checksum u32 | header checksum u32 | body |
//	body    | segment header, in the first frame only | record... |
//	header  | version byte | valid size of the previous segment |
//	record  | group | replica | term | vote | commit | previous term |
//	        | previous index | entry count | entry... |
//	entry   | term | is membership byte | checksum u32 | size | payload |
//
// The header checksum covers the segment number, the frame's offset, and the
// two fields before it. So a frame is valid only where it was written, and the
// search for a frame after corruption cannot be misled by a payload.
const (
	formatVersion        = 1
	frameHeaderBytes     = 12
	segmentNameFormat    = "%010d.wal"
	maxReusedBufferBytes = 32 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type segmentHeader struct{ previousSize int64 }

// computeHeaderChecksum takes the frame's segment, with its offset as Size.
func computeHeaderChecksum(start Segment, header []byte) uint32 {
	return crc32.Update(start.Number*0x9e3779b1^uint32(start.Size), castagnoli, header[:8])
}

// encodeFrame encodes the frame that follows the current end of segment into
// the empty buffer, and sets the entries' locations.
func encodeFrame(buffer []byte, segment Segment, header *segmentHeader, records []Record) []byte {
	e := wire.Encoder{Bytes: append(buffer, make([]byte, frameHeaderBytes)...)}
	if header != nil {
		e.Byte(formatVersion)
		e.Uvarint(uint64(header.previousSize))
	}
	for i := range records {
		encodeRecord(&e, segment, &records[i])
	}
	frame := e.Bytes
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[frameHeaderBytes:], castagnoli))
	binary.LittleEndian.PutUint32(frame[8:], computeHeaderChecksum(segment, frame))
	return frame
}

func encodeRecord(e *wire.Encoder, segment Segment, record *Record) {
	for _, value := range [...]uint64{
		uint64(record.Group), uint64(record.Replica), record.Term, uint64(record.Vote), record.Commit,
		record.Previous.Term, record.Previous.Index, uint64(len(record.Entries)),
	} {
		e.Uvarint(value)
	}
	for i := range record.Entries {
		entry := &record.Entries[i]
		checksum := crc32.Checksum(entry.Data, castagnoli)
		e.Uvarint(entry.Term)
		e.Bool(entry.IsMembership)
		e.Uint32(checksum)
		e.Blob(entry.Data)
		offset := segment.Size + int64(len(e.Bytes)-len(entry.Data))
		entry.Location = consensus.Location{Segment: segment.Number, Offset: uint32(offset), Checksum: checksum}
	}
}

// parseFrameHeader returns the size of the body, if header is valid at start.
func parseFrameHeader(start Segment, header []byte) (bodySize int64, isValid bool) {
	bodySize = int64(binary.LittleEndian.Uint32(header))
	return bodySize, bodySize > 0 && binary.LittleEndian.Uint32(header[8:]) == computeHeaderChecksum(start, header)
}

func isBodyValid(header, body []byte) bool {
	return binary.LittleEndian.Uint32(header[4:]) == crc32.Checksum(body, castagnoli)
}

func decodeSegmentHeader(d *wire.Decoder) segmentHeader {
	d.Version("write-ahead log", formatVersion)
	return segmentHeader{previousSize: int64(d.Uvarint())}
}

// decodeRecord overwrites record. end is the frame's segment, with the offset
// of the frame's end as Size. Payloads alias the input.
func decodeRecord(d *wire.Decoder, end Segment, record *Record) {
	record.Group, record.Replica = uint32(d.Uvarint()), consensus.ReplicaID(d.Uvarint())
	record.Term, record.Vote, record.Commit = d.Uvarint(), consensus.ReplicaID(d.Uvarint()), d.Uvarint()
	record.Previous = consensus.Position{Term: d.Uvarint(), Index: d.Uvarint()}
	record.Entries = record.Entries[:0]
	for i := range d.Count() {
		entry := consensus.Entry{Position: consensus.Position{Term: d.Uvarint(), Index: record.Previous.Index + 1 + uint64(i)}, IsMembership: d.Bool()}
		checksum := d.Uint32()
		entry.Data = d.Blob()
		if d.Err() != nil {
			return
		}
		entry.Size = uint32(len(entry.Data))
		offset := end.Size - int64(len(d.Rest())+len(entry.Data))
		entry.Location = consensus.Location{Segment: end.Number, Offset: uint32(offset), Checksum: checksum}
		record.Entries = append(record.Entries, entry)
	}
}
