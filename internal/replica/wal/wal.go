// Package wal is the write-ahead log that all Raft groups of a node share.
//
// The log is a sequence of numbered segment files. One Write is one frame and
// one fdatasync, whatever the number of groups in it. A segment is never
// appended to after a failed write or a restart; the header of the next segment
// records where it ends. format.go has the layout.
//
// An invalid frame at the end of the log, beyond its extent (extent.go), is a torn
// write, which was never acknowledged. Anywhere else it is corruption: Open reports
// it and continues with the next valid frame.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"panedb/internal/disk"
	"panedb/internal/replica/consensus"
)

// ErrReleased is returned for a read from a segment that Release has deleted.
var ErrReleased = errors.New("the log segment has been released")

// Record is a write to the log of one group.
type Record struct {
	Group uint32
	consensus.Record
}

// Options configures a Log.
type Options struct {
	Directory string
	// ExtentPath, optional, is the extent file. It is ignored if it was written with another Owner.
	ExtentPath, Owner string
	// SegmentBytes is the size beyond which the next Write starts a new segment.
	SegmentBytes int64
	// Sync makes a file's data durable. The default is disk.SyncData.
	Sync func(*os.File) error
}

// Segment describes a segment file.
type Segment struct {
	Number uint32
	Size   int64
}

type segmentFile struct {
	Segment
	file *os.File
}

// Log is an open write-ahead log. Write must not be called concurrently with
// itself or Close; all other calls may be concurrent.
type Log struct {
	options Options
	extent  extentFile

	mutex    sync.RWMutex
	segments []*segmentFile

	// The remaining fields belong to the writer.
	isWritable bool // the last segment accepts another frame
	// missingEnd is the end of the log according to the extent, if that segment is missing.
	missingEnd Segment
	buffer     []byte
	// terms holds the last term and vote of each group. Every segment header
	// repeats them, so that an idle group does not keep old segments alive.
	terms map[uint32]Record
}

func (l *Log) segmentPath(number uint32) string {
	return filepath.Join(l.options.Directory, fmt.Sprintf(segmentNameFormat, number))
}

// Write appends the records as one atomic frame, makes it durable, and sets the
// Location of every entry. All payloads must be in memory. After an error the
// same records may be written again.
func (l *Log) Write(records []Record) error {
	if !l.isWritable || l.getLastSegment().Size >= l.options.SegmentBytes {
		if err := l.StartSegment(); err != nil {
			return err
		}
	}
	segment := l.getLastSegment()
	l.buffer = encodeFrame(l.buffer[:0], segment.Segment, nil, records)
	err := l.writeFrame(segment, l.buffer)
	if err == nil {
		err = l.extendExtent(segment)
	}
	l.isWritable = err == nil
	if cap(l.buffer) > maxReusedBufferBytes {
		l.buffer = nil
	}
	if err == nil {
		for i := range records {
			l.rememberTerm(&records[i])
		}
	}
	return err
}

// StartSegment ends the last segment, so that Release can delete it. It follows the rules of Write.
func (l *Log) StartSegment() error {
	previous := l.getLastSegment().Segment
	if l.missingEnd.Number > previous.Number {
		previous = l.missingEnd // The gap remains as evidence for the next Open.
	}
	segment, err := l.createSegment(previous)
	if err == nil {
		err = l.extendExtent(segment)
	}
	l.isWritable = err == nil
	return err
}

func (l *Log) extendExtent(last *segmentFile) error {
	return l.extent.update(func(e *extent) { e.firstSegment, e.end = cmp.Or(e.firstSegment, last.Number), last.Segment })
}

// SyncExtent makes damage to the frames so far detectable after a power loss too. Without it, damage
// to the last ones looks like a torn write. It follows the rules of Write.
func (l *Log) SyncExtent() error { return l.extent.sync(l.options.Sync) }

func (l *Log) rememberTerm(record *Record) {
	l.terms[record.Group] = Record{record.Group, consensus.Record{Replica: record.Replica, Term: record.Term, Vote: record.Vote}}
}

func (l *Log) getLastSegment() *segmentFile {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if len(l.segments) == 0 {
		return &segmentFile{}
	}
	return l.segments[len(l.segments)-1]
}

func (l *Log) writeFrame(segment *segmentFile, frame []byte) error {
	_, err := segment.file.WriteAt(frame, segment.Size)
	if err == nil {
		err = l.options.Sync(segment.file)
	}
	if err != nil {
		// After a failed fsync the page cache may hold a frame that the disk does
		// not. Truncation hides it until the next header declares the end.
		_ = segment.file.Truncate(segment.Size)
		return fmt.Errorf("append %d bytes to %s: %w", len(frame), segment.file.Name(), err)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	segment.Size += int64(len(frame))
	return nil
}

func (l *Log) createSegment(previous Segment) (*segmentFile, error) {
	// An extent file that cannot be written must fail before each retry has added a segment.
	if err := l.extent.update(func(*extent) {}); err != nil {
		return nil, err
	}
	segment := &segmentFile{Segment: Segment{Number: previous.Number + 1}}
	var err error
	if segment.file, err = os.OpenFile(l.segmentPath(segment.Number), os.O_RDWR|os.O_CREATE|os.O_TRUNC, disk.FileMode); err != nil {
		return nil, err
	}
	var terms []Record
	for _, group := range slices.Sorted(maps.Keys(l.terms)) {
		terms = append(terms, l.terms[group])
	}
	if err = l.writeFrame(segment, encodeFrame(nil, segment.Segment, &segmentHeader{previousSize: previous.Size}, terms)); err == nil {
		err = disk.SyncDirectory(l.options.Directory)
	}
	if err != nil {
		return nil, errors.Join(err, segment.file.Close(), os.Remove(segment.file.Name()))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.segments = append(l.segments, segment)
	return segment, nil
}

// ReadEntry reads the payload of an entry into buffer, which it grows as
// needed, and verifies its checksum.
func (l *Log) ReadEntry(entry consensus.Entry, buffer []byte) ([]byte, error) {
	var file *os.File
	l.mutex.RLock()
	for _, segment := range l.segments {
		if segment.Number == entry.Location.Segment {
			file = segment.file
		}
	}
	l.mutex.RUnlock()
	if file == nil {
		return nil, ErrReleased
	}
	data := slices.Grow(buffer[:0], int(entry.Size))[:entry.Size]
	_, err := file.ReadAt(data, int64(entry.Location.Offset))
	switch {
	case errors.Is(err, os.ErrClosed):
		return nil, ErrReleased
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case err != nil || crc32.Checksum(data, castagnoli) != entry.Location.Checksum:
		return nil, fmt.Errorf("log entry %d at offset %d of %s fails its checksum", entry.Index, entry.Location.Offset, file.Name())
	}
	return data, nil
}

// ListSegments returns the segments, oldest first.
func (l *Log) ListSegments() []Segment {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	segments := make([]Segment, len(l.segments))
	for i, segment := range l.segments {
		segments[i] = segment.Segment
	}
	return segments
}

// Release deletes the segments before firstKept, except the last one. It must not be called
// concurrently with itself.
func (l *Log) Release(firstKept uint32) error {
	for {
		l.mutex.Lock()
		if len(l.segments) < 2 || l.segments[0].Number >= firstKept {
			l.mutex.Unlock()
			return nil
		}
		file, next := l.segments[0].file, l.segments[1].Number
		l.mutex.Unlock()
		if err := l.extent.update(func(e *extent) { e.firstSegment = next }); err != nil {
			// On a full disk, an empty extent file needs no space, and the deletion may free some.
			if err := os.Truncate(l.options.ExtentPath, 0); err != nil && !errors.Is(err, os.ErrNotExist) {
				return err
			}
		}
		l.mutex.Lock()
		l.segments = slices.Delete(l.segments, 0, 1)
		l.mutex.Unlock()
		// Each deletion is synced, since a gap in the numbers counts as corruption.
		if err := errors.Join(file.Close(), os.Remove(file.Name()), disk.SyncDirectory(l.options.Directory)); err != nil {
			return err
		}
	}
}

// Close closes the segment files.
func (l *Log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := l.extent.close()
	for _, segment := range l.segments {
		err = errors.Join(err, segment.file.Close())
	}
	l.segments = nil
	return err
}

// GetLastSegmentNumber returns the number of the newest segment, or 0.
func (l *Log) GetLastSegmentNumber() uint32 { return l.getLastSegment().Number }
