package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"panedb/internal/disk"
	"panedb/internal/store/mapped"
)

// storedFile is a mapped block or index segment.
type storedFile struct {
	resource
	file *mapped.File
	// listed is true once a checkpoint has listed the file, which passes the duty
	// to delete it to the caller. Store.mutex guards it.
	listed bool
}

func (f *storedFile) setFile(file *mapped.File) { f.file, f.free = file, file.Close }

func (f *storedFile) getName() string { return filepath.Base(f.file.Path()) }

// discard deletes a file that no view has used.
func (f *storedFile) discard() {
	f.file.Close()
	_ = os.Remove(f.file.Path()) // The replica deletes unlisted files when it restarts.
}

// createFile starts a file under a random name, so that the files of a peer's
// checkpoint can share the directory.
func createFile(directory, extension string, format mapped.Format) (*mapped.Writer, error) {
	if err := disk.CreateDirectory(directory); err != nil {
		return nil, err
	}
	return mapped.Create(filepath.Join(directory, fmt.Sprintf("%016x.%s", rand.Uint64(), extension)), format)
}

// loadFile builds a block or segment from the result of mapped.Open or Writer.Finish.
func loadFile[T any](load func(*mapped.File) (*T, error), file *mapped.File, err error) (*T, error) {
	if err != nil {
		return nil, err
	}
	loaded, err := load(file)
	if err != nil {
		file.Close()
	}
	return loaded, err
}

// classifyError turns a validation failure into ErrCorrupt.
func classifyError(err error) error {
	if errors.Is(err, mapped.ErrInvalid) && !errors.Is(err, ErrCorrupt) {
		return ErrCorrupt.Errorf("%w", err)
	}
	return err
}
