package replica

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"

	"github.com/zeebo/xxh3"

	"panedb/internal/disk"
)

const hashChunkBytes = 256 << 10

var hashBufferPool = sync.Pool{New: func() any { return new(disk.NewAlignedBuffer(hashChunkBytes)) }}

var errFileChecksum = errors.New("fails its checksum")

// isTransient reports whether an operation on files failed for a reason other than their contents,
// such as a full disk, so that it can succeed later and nothing may be discarded.
func isTransient(err error) bool {
	errno, isSystemError := errors.AsType[syscall.Errno](err)
	return isSystemError && !slices.Contains([]syscall.Errno{syscall.ENOENT, syscall.ENOTDIR, syscall.EISDIR, syscall.EIO, syscall.EBADMSG}, errno)
}

// hashFile hashes a file through the page cache.
func hashFile(path string) (fileContents, error) { return hashChunks(os.Open, path, nil) }

// verifyFile compares the bytes on the disk, not their cached copy, with expected.
// afterChunk, optional, is called with the size of each read and can abort it.
func verifyFile(path string, expected fileContents, afterChunk func(size int) error) error {
	actual, err := hashChunks(disk.OpenUncached, path, afterChunk)
	if err == nil && actual != expected {
		return fmt.Errorf("%s %w", path, errFileChecksum)
	}
	return err
}

func hasContents(path string, expected fileContents) bool {
	return verifyFile(path, expected, nil) == nil
}

// verifyCachedFile checks both the disk and the page cache, from which snapshots are sent and queries read.
func verifyCachedFile(path string, expected fileContents) error {
	cached, err := hashFile(path)
	if err != nil {
		return err
	}
	if cached != expected {
		return fmt.Errorf("%s %w", path, errFileChecksum)
	}
	return verifyFile(path, expected, nil)
}

func hashChunks(open func(path string) (*os.File, error), path string, afterChunk func(size int) error) (fileContents, error) {
	file, err := open(path)
	if err != nil {
		return fileContents{}, err
	}
	defer file.Close()
	info, err := file.Stat()
	pooled := hashBufferPool.Get().(*[]byte)
	defer hashBufferPool.Put(pooled)
	hasher, buffer, total := xxh3.New(), *pooled, int64(0)
	// An uncached read at the end of a file may be refused as unaligned, so the size ends the loop.
	for err == nil && total < info.Size() {
		var size int
		size, err = file.Read(buffer)
		_, _ = hasher.Write(buffer[:size]) // It never fails.
		total += int64(size)
		if err == nil && afterChunk != nil {
			err = afterChunk(size)
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return fileContents{}, fmt.Errorf("hash %s: %w", path, err)
	}
	return fileContents{total, hasher.Sum128()}, nil
}
