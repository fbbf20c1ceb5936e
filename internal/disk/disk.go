// Package disk has the file operations whose results survive a power loss.
package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"unsafe"
)

// The permissions of created files and directories.
const (
	FileMode        = 0o640
	PrivateFileMode = 0o600
	DirectoryMode   = 0o750
)

// isSyncDisabled is set by DisableSyncForTests.
var isSyncDisabled bool

// DisableSyncForTests makes this package skip fsync and fdatasync. It is for the TestMain of tests that
// simulate no power loss, and whose timeouts must not depend on other processes' use of the disk.
// It has no effect outside a test binary.
func DisableSyncForTests() { isSyncDisabled = testing.Testing() }

// SyncFile makes a file's contents and metadata durable.
func SyncFile(file *os.File) error {
	if isSyncDisabled {
		return nil
	}
	return file.Sync()
}

// SyncDirectory makes the creations, renames and deletions in a directory durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(SyncFile(directory), directory.Close())
}

// CreateDirectory durably creates a directory and its missing parents.
func CreateDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, DirectoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}

// ReplaceFile durably sets the contents of a file. After a crash the file has
// either its old or its new contents.
func ReplaceFile(path string, contents []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(contents)
	if err = errors.Join(err, SyncFile(file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// NewAlignedBuffer returns a buffer for a file from OpenUncached. size must be a multiple of 4096.
func NewAlignedBuffer(size int) []byte {
	const alignment = 4096
	buffer := make([]byte, size+alignment)
	padding := -uintptr(unsafe.Pointer(&buffer[0])) % alignment
	return buffer[padding:][:size]
}
