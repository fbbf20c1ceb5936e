package panics

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"panedb/internal/errid"
)

func TestCatchReturnsAPanicAsAnInternalError(t *testing.T) {
	require.ErrorIs(t, Catch(func() error { return os.ErrClosed }), os.ErrClosed)
	err := Catch(func() error { panic("defect") })
	require.ErrorIs(t, err, errid.ErrInternal)
	require.EqualError(t, err, "panic: defect (internal)")
}

func TestCatchReturnsAFaultAsAnInternalError(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "empty"))
	require.NoError(t, err)
	defer file.Close()
	// A read past the end of a file raises SIGBUS, as an I/O error does.
	data, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(data)) }()
	readPage := func() { t.Log(data[0]) }

	require.ErrorIs(t, Catch(func() error { readPage(); return nil }), errid.ErrInternal)
}
