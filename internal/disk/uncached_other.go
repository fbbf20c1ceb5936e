//go:build !linux

package disk

import "os"

// OpenUncached opens a file for reading. Only on Linux does it bypass the page cache.
func OpenUncached(path string) (*os.File, error) { return os.Open(path) }
