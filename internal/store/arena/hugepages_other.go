//go:build !linux

package arena

// setHugePages does nothing, because only Linux has transparent huge pages.
func setHugePages([]byte, bool) {}
