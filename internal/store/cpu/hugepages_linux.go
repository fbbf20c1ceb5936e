package cpu

import "golang.org/x/sys/unix"

// SetHugePages asks for or declines transparent huge pages for a mapping. It is
// advice only: a kernel without them refuses it.
func SetHugePages(mapping []byte, enabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if enabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(mapping, advice)
}
