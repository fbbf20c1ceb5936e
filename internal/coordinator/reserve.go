package coordinator

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"panedb/internal/disk"
	"panedb/internal/replica"
)

// Expiry needs space before it frees any: the cutoff is a log entry, and a checkpoint deletes the files
// once no readable epoch shows them. So a node holds space in a reserve file. If its disk is full and its
// files exceed Config.RetentionBytes, it truncates that file, and refuses samples until expiry has
// made room. An empty file marks that state across restarts.
const (
	reserveFileName = "disk-reserve"
	// The reserve is 1/reserveDivisor of the partitions' files, from minReserveBytes to maxReserveBytes.
	reserveDivisor                   = 16
	minReserveBytes, maxReserveBytes = 16 << 20, 1 << 30
	// Files of less than minExpirableBytes need no reserve.
	minExpirableBytes = 4 << 20
)

func computeReserveBytes(diskBytes int64) int64 {
	if diskBytes < minExpirableBytes {
		return 0
	}
	return min(max(diskBytes/reserveDivisor/minReserveBytes, 1)*minReserveBytes, maxReserveBytes)
}

// updateReserve makes one step towards the size that the file at path should have. It reports whether the reserve
// is released for expiry. limit is Config.RetentionBytes, and isWriteFailing tells whether the log or a checkpoint cannot be written.
func updateReserve(path string, measured usage, limit int64, isWriteFailing bool) (isReleased bool, err error) {
	var size int64
	info, err := os.Stat(path)
	if err == nil {
		size = info.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	targetSize := computeReserveBytes(measured.diskBytes)
	hasRoom := measured.freeBytes >= 2*targetSize
	needsExpiry := limit > 0 && measured.diskBytes > limit && !hasRoom
	switch exists := info != nil; {
	case exists && needsExpiry && (size == 0 || isWriteFailing):
		return true, os.Truncate(path, 0)
	case exists && (size == 0 || targetSize == 0):
		return false, os.Remove(path)
	case size > targetSize:
		return false, os.Truncate(path, targetSize)
	case size < targetSize && hasRoom:
		return false, appendRandomBytes(path, min(targetSize-size, minReserveBytes))
	}
	return false, nil
}

// appendRandomBytes takes space on a filesystem that compresses, too.
func appendRandomBytes(path string, count int64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, disk.FileMode)
	if err != nil {
		return err
	}
	_, err = io.CopyN(file, rand.Reader, count)
	return errors.Join(err, file.Close())
}

func (s *Service) maintainReserve(measured usage) {
	isWriteFailing := errors.Is(s.host.CheckStorage(), replica.ErrStorageFailed)
	isReleased, err := updateReserve(filepath.Join(s.config.Directory, reserveFileName), measured, s.config.RetentionBytes, isWriteFailing)
	if err != nil {
		s.logger.Warn("cannot resize the disk space that is reserved for expiry", "err", err)
	}
	s.host.SetLowOnSpace(isReleased)
}
