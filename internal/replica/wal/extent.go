package wal

import (
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"

	"panedb/internal/disk"
	"panedb/internal/wire"
)

// The extent file names the part of the log that is known to be durable. Without it, the loss of
// the log's first or last segments, or of its last frame, would leave a valid log.
//
//	| version byte | first segment u32 | last segment u32 | its size u64 | CRC-32C u32 |
//
// It is overwritten after each frame's fsync, and so is never ahead of the disk. It is itself synced
// only when the segments change, by SyncExtent and at Close, so after a power loss it can be behind. The checksum
// also covers Options.Owner. A file that is missing or invalid claims nothing.
const extentVersion = 1

type extent struct {
	firstSegment uint32
	end          Segment
}

// extentFile is safe for concurrent use after load.
type extentFile struct {
	path, owner string

	mutex   sync.Mutex
	file    *os.File // nil until open
	current extent
}

func (f *extentFile) encode(value extent) []byte {
	var e wire.Encoder
	e.Byte(extentVersion)
	e.Uint32(value.firstSegment)
	e.Uint32(value.end.Number)
	e.Uint64(uint64(value.end.Size))
	e.Uint32(crc32.Update(crc32.Checksum(e.Bytes, castagnoli), castagnoli, []byte(f.owner)))
	return e.Bytes
}

func (f *extentFile) load() {
	data, _ := os.ReadFile(f.path) // An unreadable file is invalid.
	d := wire.NewDecoder(data)
	d.Byte()
	if value := (extent{d.Uint32(), Segment{d.Uint32(), int64(d.Uint64())}}); string(data) == string(f.encode(value)) {
		f.current = value
	}
}

// open creates the file if needed. It requires f.mutex.
func (f *extentFile) open() error {
	if f.file != nil {
		return nil
	}
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, disk.FileMode)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(int64(len(f.encode(extent{})))), disk.SyncDirectory(filepath.Dir(f.path))); err != nil {
		return errors.Join(err, file.Close())
	}
	f.file = file
	return nil
}

// update writes a change of the extent, and syncs it if the first or the last segment is another.
func (f *extentFile) update(change func(*extent)) error {
	if f.path == "" {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.open(); err != nil {
		return err
	}
	previous := f.current
	change(&f.current)
	if _, err := f.file.WriteAt(f.encode(f.current), 0); err != nil {
		return err
	}
	if f.current.firstSegment == previous.firstSegment && f.current.end.Number == previous.end.Number {
		return nil
	}
	return disk.SyncData(f.file)
}

func (f *extentFile) sync(syncFile func(*os.File) error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.file == nil {
		return nil
	}
	return syncFile(f.file)
}

func (f *extentFile) close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file := f.file
	if file == nil {
		return nil
	}
	f.file = nil
	return errors.Join(disk.SyncData(file), file.Close())
}
