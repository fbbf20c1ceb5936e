//go:build !linux

package cpu

// SetHugePages does nothing, because only Linux has transparent huge pages.
func SetHugePages([]byte, bool) {}
