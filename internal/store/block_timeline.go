package store

import (
	"encoding/binary"

	"panedb/internal/store/codec"
	"panedb/internal/store/mapped"
)

// timelineRecord is a verified timeline, or its last frames. In blockTimelines it is
//
//	| size of the rest uvarint | count uvarint | last timestamp i64 | codec frames |
type timelineRecord struct {
	count   int
	maxTime int64
	// frames is the offset of the first frame.
	frames uint32
}

// appendTimeline appends the record of timestamps. It overwrites *scratch.
func appendTimeline(output []byte, scratch *[]byte, encoder *codec.Encoder, timestamps []int64) []byte {
	header := binary.LittleEndian.AppendUint64(binary.AppendUvarint((*scratch)[:0], uint64(len(timestamps))), uint64(timestamps[len(timestamps)-1]))
	*scratch = encoder.AppendIntegers(header, timestamps)
	return append(binary.AppendUvarint(output, uint64(len(*scratch))), *scratch...)
}

// readTimeline returns the record at offset. cursor reads b.timelines.
func (b *block) readTimeline(cursor *mapped.Cursor[byte], offset uint32) timelineRecord {
	if b.legacy != nil {
		return b.readLegacyTimeline(cursor, offset)
	}
	data := b.timelines.Unverified
	size, position := codec.ReadUvarint(data, int(offset))
	cursor.Verify(int(offset), position+int(min(size, uint64(len(data)-position))))
	count, position := codec.ReadUvarint(data, position)
	return timelineRecord{int(count), int64(binary.LittleEndian.Uint64(data[position:])), uint32(position + 8)}
}

// parseTimelineFrame sets frame to the first frame of record, and returns the other frames.
func (b *block) parseTimelineFrame(frame *codec.Frame, record timelineRecord) timelineRecord {
	rest, err := frame.Parse(b.frameVersion, b.timelines.Unverified[record.frames:], record.count)
	b.requireValidTimeline(record, err)
	return timelineRecord{record.count - frame.Count, record.maxTime, uint32(b.timelines.Len() - len(rest))}
}

// readFirstTimestamp also returns the frames of record after the first.
func (b *block) readFirstTimestamp(record timelineRecord) (timestamp int64, rest timelineRecord) {
	var frame codec.Frame
	var first [1]int64
	rest = b.parseTimelineFrame(&frame, record)
	b.requireValidTimeline(record, frame.DecodeIntegers(first[:]))
	return first[0], rest
}

// skipTimelineFrames returns record without the frames that precede one that starts at or before minTime.
func (b *block) skipTimelineFrames(record timelineRecord, minTime int64) timelineRecord {
	for next := b.parseTimelineFrame(new(codec.Frame), record); next.count > 0; {
		timestamp, rest := b.readFirstTimestamp(next)
		if timestamp > minTime {
			break
		}
		record, next = next, rest
	}
	return record
}

func (b *block) requireValidTimeline(record timelineRecord, err error) {
	if err != nil {
		panic(b.file.Errorf("the timeline frame at offset %d: %v", record.frames, err))
	}
}
