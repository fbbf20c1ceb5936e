package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"panedb/internal/disk"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/index"
	"panedb/internal/store/mapped"
	"panedb/internal/store/source"
)

// The formats that can be read.
var (
	segmentFormats = []mapped.Format{index.Format, index.FormatV2, index.FormatV1}
	retiredFormats = []mapped.Format{retiredFormat, retiredFormatV1}
)

// createFile starts a file under a random name, so that the files of a peer's
// checkpoint can share the directory.
func (s *Store) createFile(extension string, format mapped.Format) (*mapped.Writer, error) {
	if err := disk.CreateDirectory(s.directory); err != nil {
		return nil, err
	}
	return mapped.Create(filepath.Join(s.directory, fmt.Sprintf("%016x.%s", rand.Uint64(), extension)), format, &s.verified)
}

// newFiles holds written files until a view takes all of them at once.
type newFiles struct {
	files    []*mapped.File
	blocks   []*source.Block
	segments []*segment
}

func (n *newFiles) finishFile(writer *mapped.Writer) (*mapped.File, error) {
	file, err := writer.Finish()
	if err == nil {
		n.files = append(n.files, file)
	}
	return file, err
}

func (n *newFiles) moveTo(next *view) {
	next.blocks = append(next.blocks, n.blocks...)
	for _, added := range n.segments {
		next.addSegment(added)
	}
	*n = newFiles{}
}

// discard deletes the files that no view has taken.
func (n *newFiles) discard() {
	for _, file := range n.files {
		file.Close()
		_ = os.Remove(file.Path()) // The replica also deletes unlisted files when it restarts.
	}
}

// eagerVerificationBytes is how much of its smallest files Open verifies in full.
const eagerVerificationBytes = 4 << 20

// openFiles adds the files of a checkpoint to v, and fills v.retired.ids. After an
// error, v holds those that were opened.
func (s *Store) openFiles(v *view, names fileNames) (err error) {
	s.evictableFiles.Acquire()
	defer s.evictableFiles.Release()
	var converted newFiles
	defer converted.discard()
	for _, name := range names.segments {
		err := s.useFile(name, segmentFormats, func(file *mapped.File) (bool, error) {
			if file.Version() == index.FormatV1.Version {
				return false, s.writeSegment(&converted, []index.Input{index.LoadSegmentV1(file)}, index.Tier{})
			}
			loaded := s.loadSegment(file)
			loaded.Listed = true
			v.addSegment(loaded)
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	for position, name := range names.blocks {
		err := s.useFile(name, blockfile.Formats, func(file *mapped.File) (bool, error) {
			loaded := s.loadBlock(file)
			loaded.Listed, loaded.DeletionCount = true, names.deletionCounts[position]
			v.blocks = append(v.blocks, loaded)
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	files := v.listFiles()
	slices.SortFunc(files, func(a, b *source.StoredFile) int { return int(a.File.Size() - b.File.Size()) })
	for size := int64(0); len(files) > 0 && size+files[0].File.Size() <= eagerVerificationBytes; files = files[1:] {
		size += files[0].File.Size()
		if err := files[0].File.VerifyAll(); err != nil {
			return err
		}
	}
	if names.retired != "" {
		err = s.useFile(names.retired, retiredFormats, func(file *mapped.File) (bool, error) {
			v.retired.ids = decodeRetiredIDs(file)
			return false, nil
		})
	}
	if err == nil {
		converted.moveTo(v)
	}
	return err
}

// useFile opens a file for use, and closes it unless use keeps it.
func (s *Store) useFile(name string, formats []mapped.Format, use func(*mapped.File) (isKept bool, err error)) error {
	file, err := mapped.Open(filepath.Join(s.directory, name), &s.verified, formats...)
	if err != nil {
		return err
	}
	isKept := false
	err = file.CatchDamage(func() (err error) {
		isKept, err = use(file)
		return err
	})
	if !isKept {
		file.Close()
	}
	return err
}

// classifyError turns a validation failure into ErrCorrupt.
func classifyError(err error) error {
	if errors.Is(err, mapped.ErrInvalid) && !errors.Is(err, ErrCorrupt) {
		return ErrCorrupt.Errorf("%w", err)
	}
	return err
}
