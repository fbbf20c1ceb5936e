package blockfile

import (
	"encoding/binary"

	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
)

// TimelineRecord is a verified timeline, or its last frames. In blockTimelines it is
//
//	| size of the rest uvarint | count uvarint | last timestamp i64 | codec frames |
type TimelineRecord struct {
	Count   int
	MaxTime int64
	// Frames is the offset of the first frame.
	Frames uint32
}

// appendTimeline appends the record of timestamps. It overwrites *scratch.
func appendTimeline(output []byte, scratch *[]byte, encoder *codec.Encoder, timestamps []int64) []byte {
	header := binary.LittleEndian.AppendUint64(binary.AppendUvarint((*scratch)[:0], uint64(len(timestamps))), uint64(timestamps[len(timestamps)-1]))
	*scratch = encoder.AppendIntegers(header, timestamps)
	return append(binary.AppendUvarint(output, uint64(len(*scratch))), *scratch...)
}

// ReadTimeline returns the record at offset. cursor reads b.timelines.
func (b *Block) ReadTimeline(cursor *mapped.Cursor[byte], offset uint32) TimelineRecord {
	if b.Legacy != nil {
		return b.readLegacyTimeline(cursor, offset)
	}
	data := b.Timelines.Unverified
	size, position := codec.ReadUvarint(data, int(offset))
	cursor.Verify(int(offset), position+int(min(size, uint64(len(data)-position))))
	count, position := codec.ReadUvarint(data, position)
	return TimelineRecord{int(count), int64(binary.LittleEndian.Uint64(data[position:])), uint32(position + 8)}
}

// parseTimelineFrame sets frame to the first frame of record, and returns the other frames.
func (b *Block) parseTimelineFrame(frame *codec.Frame, record TimelineRecord) TimelineRecord {
	rest, err := frame.Parse(b.FrameVersion, b.Timelines.Unverified[record.Frames:], record.Count)
	b.RequireValidTimeline(record, err)
	return TimelineRecord{record.Count - frame.Count, record.MaxTime, uint32(b.Timelines.Len() - len(rest))}
}

// ReadFirstTimestamp also returns the frames of record after the first.
func (b *Block) ReadFirstTimestamp(record TimelineRecord) (timestamp int64, rest TimelineRecord) {
	var frame codec.Frame
	var first [1]int64
	rest = b.parseTimelineFrame(&frame, record)
	b.RequireValidTimeline(record, frame.DecodeIntegers(first[:]))
	return first[0], rest
}

// SkipTimelineFrames returns record without the frames that precede one that starts at or before MinTime.
func (b *Block) SkipTimelineFrames(record TimelineRecord, minTime int64) TimelineRecord {
	for next := b.parseTimelineFrame(new(codec.Frame), record); next.Count > 0; {
		timestamp, rest := b.ReadFirstTimestamp(next)
		if timestamp > minTime {
			break
		}
		record, next = next, rest
	}
	return record
}

func (b *Block) RequireValidTimeline(record TimelineRecord, err error) {
	if err != nil {
		panic(b.file.Errorf("the timeline frame at offset %d: %v", record.Frames, err))
	}
}
