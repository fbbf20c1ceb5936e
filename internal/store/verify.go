package store

import (
	"panedb/internal/store/index"
	"panedb/internal/store/mapped"
)

// VerifyFile checks every byte of a checkpoint's file against the checksums from its creation.
func VerifyFile(path string) error {
	file, err := mapped.Open(path, &mapped.VerifiedPages{}, blockFormat, blockFormatV2, blockFormatV1, index.Format, index.FormatV1, retiredFormat)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.VerifyAll()
}
