package disk

import "golang.org/x/sys/unix"

// GetFreeBytes returns the space that an unprivileged process can use on the filesystem of path.
func GetFreeBytes(path string) (int64, error) {
	var filesystem unix.Statfs_t
	err := unix.Statfs(path, &filesystem)
	return int64(filesystem.Bavail * uint64(filesystem.Bsize)), err
}
