package diskspace

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/disk"
)

// Expiry needs space before it frees any: the cutoff is a log entry, and a checkpoint deletes the files
// once no readable epoch shows them. So a node holds space in a reserve file. If its disk is full and its
// files exceed Config.RetentionBytes, it truncates that file, and refuses samples until expiry has
// removed half of the excess, or has had the time for it. The files may never get below the limit, since other leaders add samples. Meanwhile
// the file holds only a releaseRecord, so that state survives a restart. If space is freed by other means than
// expiry, the node refills the file and accepts samples, and releases it again if they fill the disk.
const (
	reserveFileName = "disk-reserve"
	// The reserve is 1/reserveDivisor of the partitions' files, from minReserveBytes to maxReserveBytes.
	reserveDivisor                   = 16
	minReserveBytes, maxReserveBytes = 16 << 20, 1 << 30
	// Files of less than minExpirableBytes need no reserve.
	minExpirableBytes = 4 << 20
	// maxReleasedFileBytes bounds the size of the file while the reserve is released.
	maxReleasedFileBytes = 64
	// minFreedBytes is the least gain of space that ends a release.
	minFreedBytes = 1 << 20
	// A release lasts at most twice Config.EpochRetention plus releaseMargin, because the files may be too new to expire.
	releaseMargin = time.Minute / 2
)

// releaseRecord is the usage at a release. FreeBytes includes the reserve. Its encoding fits in maxReleasedFileBytes.
type releaseRecord struct {
	DiskBytes int64 `json:"disk"`
	FreeBytes int64 `json:"free"`
}

func computeReserveBytes(diskBytes int64) int64 {
	if diskBytes < minExpirableBytes {
		return 0
	}
	return min(max(diskBytes/reserveDivisor/minReserveBytes, 1)*minReserveBytes, maxReserveBytes)
}

// updateReserve makes one step towards the size that the file at path should have. It reports whether the reserve
// is released for expiry. limit is Config.RetentionBytes, and isWriteFailing tells whether the log or a checkpoint cannot be written.
func updateReserve(path string, measured Usage, limit int64, releaseTimeout time.Duration, isWriteFailing bool) (isReleased bool, err error) {
	var size int64
	info, err := os.Stat(path)
	if err == nil {
		size = info.Size()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	targetSize := computeReserveBytes(measured.DiskBytes)
	hasRoom := measured.FreeBytes >= 2*targetSize
	needsExpiry := limit > 0 && measured.DiskBytes > limit && !hasRoom
	exists := info != nil
	isReleased = exists && size <= maxReleasedFileBytes
	var release releaseRecord
	if isReleased {
		release = readReleaseRecord(path)
	}
	switch {
	case isReleased && needsExpiry && time.Since(info.ModTime()) < releaseTimeout && measured.DiskBytes-limit > (release.DiskBytes-limit)/2:
		// Expiry does not change the sum of diskBytes and freeBytes.
		freedBytes := measured.DiskBytes + measured.FreeBytes - release.DiskBytes - release.FreeBytes
		if min(freedBytes, measured.FreeBytes-targetSize) < minFreedBytes {
			return true, nil
		}
		return false, appendRandomBytes(path, targetSize-size)
	case exists && !isReleased && needsExpiry && isWriteFailing:
		return true, os.WriteFile(path, metadata.Encode(releaseRecord{measured.DiskBytes, measured.FreeBytes + size}), disk.FileMode) // It truncates before it writes.
	case isReleased, exists && targetSize == 0:
		if err := os.Remove(path); err != nil {
			return false, err
		}
		return updateReserve(path, measured, limit, releaseTimeout, isWriteFailing) // It must be refilled before samples take the space.
	case size > targetSize:
		return false, os.Truncate(path, targetSize)
	case size < targetSize && hasRoom:
		return false, appendRandomBytes(path, min(targetSize-size, minReserveBytes))
	case limit > 0:
		// Without any reserve, a full disk could never expire samples.
		if growth := min(min(targetSize, minReserveBytes)-size, measured.FreeBytes-minFreedBytes); growth >= minFreedBytes {
			return false, appendRandomBytes(path, growth)
		}
	}
	return false, nil
}

// readReleaseRecord returns zeros if the file is invalid. The release then lasts until the files are within the limit, or the reserve fits.
func readReleaseRecord(path string) releaseRecord {
	data, _ := os.ReadFile(path)
	release, _ := metadata.Decode[releaseRecord](data)
	return release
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
