package wal

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"panedb/internal/disk"
	"panedb/internal/wire"
)

const replayBufferBytes = 1 << 20

// Visitor receives the contents of a log, in order.
type Visitor interface {
	// VisitRecord must not keep the record or its payloads.
	VisitRecord(*Record) error
	// VisitCorruption is called where records that were durable are missing.
	VisitCorruption(cause error)
}

// Open replays the log in options.Directory, holding one frame in memory at a
// time. It writes nothing, so it succeeds on a full disk.
func Open(options Options, visitor Visitor) (*Log, error) {
	if options.Sync == nil {
		options.Sync = disk.SyncData
	}
	l := &Log{options: options, extent: extentFile{path: options.ExtentPath, owner: options.Owner}, terms: map[uint32]Record{}}
	l.extent.load()
	err := l.openSegments()
	if err == nil {
		l.checkFirstSegment(visitor)
	}
	for i := 0; err == nil && i < len(l.segments); i++ {
		err = l.replaySegment(i, visitor)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the write-ahead log in %s: %w", options.Directory, err), l.Close())
	}
	if end := l.extent.current.end; end.Number > l.GetLastSegmentNumber() {
		l.missingEnd = end
		visitor.VisitCorruption(fmt.Errorf("%s is missing", l.segmentPath(end.Number)))
	}
	return l, nil
}

func (l *Log) checkFirstSegment(visitor Visitor) {
	switch known := &l.extent.current; {
	case len(l.segments) == 0:
	case known.end.Number < l.GetLastSegmentNumber():
		// The extent is out of date: a release that does not keep it may have deleted segments.
		known.firstSegment = l.segments[0].Number
	case known.firstSegment < l.segments[0].Number:
		visitor.VisitCorruption(fmt.Errorf("%s is missing", l.segmentPath(known.firstSegment)))
	}
}

func (l *Log) openSegments() error {
	if err := disk.CreateDirectory(l.options.Directory); err != nil {
		return err
	}
	entries, err := os.ReadDir(l.options.Directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		segment := &segmentFile{}
		if _, err := fmt.Sscanf(entry.Name(), segmentNameFormat, &segment.Number); err != nil || entry.Name() != fmt.Sprintf(segmentNameFormat, segment.Number) {
			continue
		}
		if segment.file, err = os.OpenFile(l.segmentPath(segment.Number), os.O_RDWR, 0); err != nil {
			return err
		}
		l.segments = append(l.segments, segment)
		if segment.Size, err = segment.file.Seek(0, io.SeekEnd); err != nil {
			return err
		}
	}
	if len(l.segments) == 0 {
		return nil
	}
	last := l.getLastSegment()
	if reader := newFrameReader(last, last.Size); last.Number > l.extent.current.end.Number && reader.readFrame() == nil && reader.err == nil {
		// The crash interrupted the creation of this segment.
		l.segments = l.segments[:len(l.segments)-1]
		return errors.Join(last.file.Close(), os.Remove(last.file.Name()))
	}
	// A killed process may have left frames only in the page cache.
	return disk.SyncData(last.file)
}

// findDeclaredSize returns the valid size of a segment according to the header
// of the next one.
func (l *Log) findDeclaredSize(i int) (size int64, isDeclared bool) {
	if i+1 == len(l.segments) || l.segments[i+1].Number != l.segments[i].Number+1 {
		return 0, false
	}
	reader := newFrameReader(l.segments[i+1], l.segments[i+1].Size)
	body := reader.readFrame()
	if body == nil || reader.frameOffset != 0 {
		return 0, false
	}
	return decodeSegmentHeader(wire.NewDecoder(body)).previousSize, true
}

func (l *Log) replaySegment(i int, visitor Visitor) error {
	segment := l.segments[i]
	if i > 0 && l.segments[i-1].Number+1 != segment.Number {
		visitor.VisitCorruption(fmt.Errorf("the segment before %s is missing", segment.file.Name()))
	}
	size, isDeclared := l.findDeclaredSize(i)
	if !isDeclared {
		size = segment.Size
	}
	reader, validEnd := newFrameReader(segment, size), int64(0)
	reportCorruption := func(end int64) {
		visitor.VisitCorruption(fmt.Errorf("bytes %d to %d of %s are corrupt or missing", validEnd, end, segment.file.Name()))
	}
	for body := reader.readFrame(); body != nil; body = reader.readFrame() {
		if reader.frameOffset != validEnd {
			reportCorruption(reader.frameOffset)
		}
		validEnd = reader.offset
		if err := l.replayFrame(body, reader.frameOffset == 0, Segment{segment.Number, validEnd}, visitor); err != nil {
			return fmt.Errorf("frame at offset %d of %s: %w", reader.frameOffset, segment.file.Name(), err)
		}
	}
	if end := l.extent.current.end; i+1 == len(l.segments) && segment.Number == end.Number && validEnd < end.Size {
		reportCorruption(end.Size)
		segment.Size = end.Size // The next header declares it, as evidence for the next Open.
	} else if i+1 == len(l.segments) {
		segment.Size = validEnd
	} else if validEnd != size {
		reportCorruption(size)
	}
	return reader.err
}

func (l *Log) replayFrame(body []byte, hasHeader bool, end Segment, visitor Visitor) error {
	d := wire.NewDecoder(body)
	if hasHeader {
		decodeSegmentHeader(d)
	}
	var record Record
	for d.Err() == nil && len(d.Rest()) > 0 {
		decodeRecord(d, end, &record)
		if d.Err() != nil {
			break
		}
		l.rememberTerm(&record)
		if err := visitor.VisitRecord(&record); err != nil {
			return err
		}
	}
	return d.Err()
}

// frameReader finds the valid frames in the first size bytes of a segment.
type frameReader struct {
	input        *bufio.Reader
	number       uint32
	size, offset int64
	// frameOffset is the start of the frame that readFrame returned last.
	frameOffset int64
	frame       []byte
	err         error // an I/O error other than the end of the file
}

func newFrameReader(segment *segmentFile, size int64) *frameReader {
	input := bufio.NewReaderSize(io.NewSectionReader(segment.file, 0, size), replayBufferBytes)
	return &frameReader{input: input, number: segment.Number, size: size}
}

// readFrame returns the body of the next valid frame, or nil at the end. The
// body is valid until the next call.
func (r *frameReader) readFrame() []byte {
	for {
		header, err := r.input.Peek(frameHeaderBytes)
		if err != nil {
			return r.stop(err)
		}
		bodySize, isValid := parseFrameHeader(Segment{r.number, r.offset}, header)
		frameSize := frameHeaderBytes + bodySize
		if !isValid || r.offset+frameSize > r.size {
			_, _ = r.input.Discard(1) // the byte is buffered
			r.offset++
			continue
		}
		r.frame = slices.Grow(r.frame[:0], int(frameSize))[:frameSize]
		if _, err := io.ReadFull(r.input, r.frame); err != nil {
			return r.stop(err)
		}
		r.frameOffset, r.offset = r.offset, r.offset+frameSize
		if body := r.frame[frameHeaderBytes:]; isBodyValid(r.frame, body) {
			return body
		}
	}
}

func (r *frameReader) stop(err error) []byte {
	if !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		r.err = err
	}
	return nil
}
