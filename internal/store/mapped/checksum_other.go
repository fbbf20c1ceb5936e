//go:build !amd64

package mapped

// countIntactPages leaves every page to package crc32.
func countIntactPages([]byte, []uint32) int { return 0 }
