package store

import (
	"slices"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/mapped"
)

// VerifyFile checks every byte of a checkpoint's file against the checksums from its creation.
func VerifyFile(path string) error {
	file, err := mapped.Open(path, &mapped.VerifiedPages{}, slices.Concat(blockfile.Formats, segmentFormats, retiredFormats)...)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.VerifyAll()
}
