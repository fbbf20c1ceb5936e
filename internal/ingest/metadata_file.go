package ingest

import (
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/disk"
	"panedb/internal/partition"
	"panedb/internal/wire"
)

// The file of a pendingMetadata exists only while that has entries:
//
//	file = version:byte metadata checksum:8        see package partition
const (
	metadataFileVersion   = 1
	metadataChecksumBytes = 8
)

// openFile loads the entries of an earlier process. It precedes all other calls. With an empty path there is no file.
func (p *pendingMetadata) openFile(path string) error {
	p.path, p.fileLock = path, make(chan struct{}, 1)
	contents, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	length := len(contents) - metadataChecksumBytes
	if length < 0 || xxh3.Hash(contents[:length]) != binary.LittleEndian.Uint64(contents[length:]) {
		return errors.New("the checksum does not match")
	}
	decoder := wire.NewDecoder(contents[:length])
	decoder.Version("pending metadata", metadataFileVersion)
	entries := partition.DecodeMetadataList(decoder)
	if err := decoder.Finish(); err != nil {
		return err
	}
	p.addEntries(entries)
	p.writtenChangeCount = p.changeCount
	return nil
}

// syncFile makes the earlier changes of the entries durable. Concurrent calls share a write, and
// none waits for a stalled disk for longer than metadataTimeout.
func (p *pendingMetadata) syncFile(ctx context.Context) error {
	p.mutex.Lock()
	requiredCount, isWritten := p.changeCount, p.writtenChangeCount == p.changeCount
	p.mutex.Unlock()
	if isWritten || p.path == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	select {
	case p.fileLock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	result := make(chan error, 1)
	go func() {
		result <- p.writeFile(requiredCount)
		<-p.fileLock
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// writeFile does nothing if the file has the first requiredCount changes. The caller holds fileLock.
func (p *pendingMetadata) writeFile(requiredCount uint64) (err error) {
	p.mutex.Lock()
	if p.writtenChangeCount >= requiredCount {
		p.mutex.Unlock()
		return nil
	}
	entries, changeCount := slices.Collect(maps.Keys(p.entries)), p.changeCount
	p.mutex.Unlock()
	if len(entries) > 0 {
		encoder := wire.Encoder{Bytes: []byte{metadataFileVersion}}
		partition.EncodeMetadataList(&encoder, entries)
		err = disk.ReplaceFile(p.path, binary.LittleEndian.AppendUint64(encoder.Bytes, xxh3.Hash(encoder.Bytes)), disk.FileMode)
	} else if err = os.Remove(p.path); errors.Is(err, fs.ErrNotExist) { // If a crash undoes the removal, the entries are saved again.
		err = nil
	}
	if err == nil {
		p.mutex.Lock()
		p.writtenChangeCount = changeCount
		p.mutex.Unlock()
	}
	return err
}
