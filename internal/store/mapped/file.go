// Package mapped writes immutable, checksummed files of sections, and reads them
// through a memory mapping that holds no file descriptor.
//
//	| header | section | ... | page checksums | section table | trailer |
//
//	header:         | magic 7 bytes | version u8 |
//	section:        bytes, starting at a multiple of 8
//	page checksums: one CRC-32C u32 for each 64 KiB before them
//	section table:  | offset u64 | size u64 | for each section
//	trailer:        | offset of the page checksums u64 | section count u32 | CRC-32C u32 |
//
// The trailer's checksum covers everything from the page checksums on, and Open
// verifies it. Pages are verified on request, each once, so that opening a file
// does not read it. Integers are little-endian, as the supported CPUs are.
package mapped

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	pageSize    = 64 << 10
	headerSize  = 8
	trailerSize = 16
)

// ErrInvalid reports a file that is missing, truncated or fails a checksum.
var ErrInvalid = errors.New("invalid file")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Format identifies a kind of file.
type Format struct {
	// Magic has 7 bytes.
	Magic        string
	Version      byte
	SectionCount int
}

// File is an open file. It is safe for concurrent use.
type File struct {
	path string
	data []byte
	// pages is the prefix of data that the page checksums cover.
	pages     []byte
	checksums []uint32
	sections  []extent
	verified  []atomic.Bool
}

type extent struct{ offset, size uint64 }

// Open maps the file at path and validates its header and trailer.
func Open(path string, format Format) (*File, error) {
	descriptor, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	} else if err != nil {
		return nil, err
	}
	defer descriptor.Close()
	info, err := descriptor.Stat()
	if err != nil {
		return nil, err
	}
	file := &File{path: path}
	if info.Size() < headerSize+trailerSize {
		return nil, file.Errorf("size %d is below the minimum", info.Size())
	}
	if file.data, err = unix.Mmap(int(descriptor.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	if err := file.parse(format); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (f *File) parse(format Format) error {
	size := uint64(len(f.data))
	trailer := f.data[size-trailerSize:]
	pagesSize := binary.LittleEndian.Uint64(trailer)
	if pagesSize < headerSize || pagesSize > size-trailerSize || pagesSize%8 != 0 ||
		crc32.Checksum(f.data[pagesSize:size-4], castagnoli) != binary.LittleEndian.Uint32(trailer[12:]) {
		return f.Errorf("the trailer fails its checksum")
	}
	pageCount := (pagesSize + pageSize - 1) / pageSize
	tableOffset := pagesSize + 4*pageCount
	sectionCount := uint64(binary.LittleEndian.Uint32(trailer[8:]))
	if tableOffset+16*sectionCount+trailerSize != size {
		return f.Errorf("size %d does not match the trailer", size)
	}
	f.pages = f.data[:pagesSize]
	f.checksums = castSlice[uint32](f.data[pagesSize:tableOffset])
	f.verified = make([]atomic.Bool, pageCount)
	if err := f.verifyPages(0, headerSize); err != nil {
		return err
	}
	if magic := string(f.data[:headerSize-1]); magic != format.Magic || sectionCount != uint64(format.SectionCount) || f.data[headerSize-1] != format.Version {
		return fmt.Errorf("%s has format %q version %d, expected %q version %d", f.path, magic, f.data[headerSize-1], format.Magic, format.Version)
	}
	for table := f.data[tableOffset : size-trailerSize]; len(table) > 0; table = table[16:] {
		section := extent{binary.LittleEndian.Uint64(table), binary.LittleEndian.Uint64(table[8:])}
		if section.offset > pagesSize || section.size > pagesSize-section.offset || section.offset%8 != 0 {
			return f.Errorf("section %d is out of bounds", len(f.sections))
		}
		f.sections = append(f.sections, section)
	}
	return nil
}

// Errorf returns an ErrInvalid that names the file.
func (f *File) Errorf(format string, arguments ...any) error {
	return fmt.Errorf("%w %s: %s", ErrInvalid, f.path, fmt.Sprintf(format, arguments...))
}

// Path returns the path that was opened.
func (f *File) Path() string { return f.path }

// Size returns the size of the file in bytes.
func (f *File) Size() int64 { return int64(len(f.data)) }

// FindOffset returns the offset in the file of a memory address, if it is mapped there.
func (f *File) FindOffset(address uintptr) (offset uintptr, isMapped bool) {
	offset = address - uintptr(unsafe.Pointer(unsafe.SliceData(f.data)))
	return offset, offset < uintptr(len(f.data))
}

// Close unmaps the file and invalidates its sections.
func (f *File) Close() {
	_ = unix.Munmap(f.data) // It fails only for a slice that Mmap did not return.
}

// Section returns a section as a slice of a pointer-free T, without verifying it.
func Section[T any](file *File, index int) []T {
	section := file.sections[index]
	return castSlice[T](file.pages[section.offset : section.offset+section.size])
}

// VerifyAll verifies the whole file. It then removes the pages from the resident
// set, so that only those in use count toward it; they stay in the page cache.
func (f *File) VerifyAll() error {
	err := f.verifyPages(0, uint64(len(f.pages)))
	_ = unix.Madvise(f.data, unix.MADV_DONTNEED) // Advice only.
	return err
}

// VerifySections verifies whole sections.
func (f *File) VerifySections(indexes ...int) error {
	for _, index := range indexes {
		if err := f.VerifyRange(index, 0, int(f.sections[index].size)); err != nil {
			return err
		}
	}
	return nil
}

// VerifyRange verifies the bytes [start, end) of a section.
func (f *File) VerifyRange(index, start, end int) error {
	offset := f.sections[index].offset
	return f.verifyPages(offset+uint64(start), offset+uint64(end))
}

func (f *File) verifyPages(start, end uint64) error {
	for page := start / pageSize; page*pageSize < end; page++ {
		if f.verified[page].Load() {
			continue
		}
		if crc32.Checksum(f.pages[page*pageSize:min((page+1)*pageSize, uint64(len(f.pages)))], castagnoli) != f.checksums[page] {
			return f.Errorf("the page at offset %d fails its checksum", page*pageSize)
		}
		f.verified[page].Store(true)
	}
	return nil
}

func castSlice[T any](data []byte) []T {
	var element T
	count := len(data) / int(unsafe.Sizeof(element))
	if count == 0 {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&data[0])), count)
}

// AsBytes returns the memory of a slice of a pointer-free T.
func AsBytes[T any](elements []T) []byte {
	var element T
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), len(elements)*int(unsafe.Sizeof(element)))
}
