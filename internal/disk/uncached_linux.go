package disk

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// OpenUncached opens a file for reads that bypass the page cache, if its file system allows that.
// Read it in sequence, into a buffer from NewAlignedBuffer.
func OpenUncached(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) {
		return os.Open(path)
	}
	return file, err
}
