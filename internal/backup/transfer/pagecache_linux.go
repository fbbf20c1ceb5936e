package transfer

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"panedb/internal/backup/repository"
)

// minEvictedAge is the age of a file that few queries read.
const minEvictedAge = 2 * time.Hour

// evictOldPages keeps a first backup from displacing the pages of queries. The kernel keeps those that are mapped.
func evictOldPages(file *os.File, chunk repository.Chunk) {
	if info, err := file.Stat(); err == nil && time.Since(info.ModTime()) > minEvictedAge {
		_ = unix.Fadvise(int(file.Fd()), chunk.Offset, chunk.Size, unix.FADV_DONTNEED) // It is only advice.
	}
}
