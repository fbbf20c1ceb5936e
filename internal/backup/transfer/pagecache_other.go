//go:build !linux

package transfer

import (
	"os"

	"panedb/internal/backup/repository"
)

func evictOldPages(*os.File, repository.Chunk) {}
