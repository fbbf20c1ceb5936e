package arena

import "golang.org/x/sys/unix"

// setHugePages is advice only: a kernel without transparent huge pages refuses it.
func setHugePages(mapping []byte, enabled bool) {
	advice := unix.MADV_NOHUGEPAGE
	if enabled {
		advice = unix.MADV_HUGEPAGE
	}
	_ = unix.Madvise(mapping, advice)
}
