// Package mapped writes immutable, checksummed files of sections, and reads them
// through a memory mapping that holds no file descriptor. A Cache bounds the number of mappings.
//
//	| header | section | ... | page checksums | section table | trailer |
//
//	header:         | magic 7 bytes | version u8 |
//	section:        bytes, starting at a multiple of 8
//	page checksums: one CRC-32C u32 for each page before them
//	section table:  | offset u64 | size u64 | for each section
//	trailer:        | offset of the page checksums u64 | section count u16 | log2 of the page size u16 | CRC-32C u32 |
//
// The trailer's checksum covers the section table and the trailer, and Open verifies
// it. A page is verified whenever it is read, so opening a file does not read it, and
// damage at any time is detected. Integers are little-endian, as the supported CPUs are.
//
// Older files have 0 for the page size. Their pages have 64 KiB, and their trailer's
// checksum also covers the page checksums.
package mapped

import (
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// A read of a few bytes verifies a whole page, and a page costs 4 bytes of disk.
	pageShift   = 9
	pageSize    = 1 << pageShift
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
	format    Format
	pageShift uint
	// key is random. It identifies the file in verified.
	key      uint64
	verified *VerifiedPages

	// group is nil unless the file is evictable. element is not nil while Cache.files holds it.
	group     *Group
	element   *list.Element
	isEvicted atomic.Bool
	isPinned  bool
}

type extent struct{ offset, size uint64 }

// Open maps the file at path, which must have one of formats, and validates its header and trailer.
func Open(path string, verified *VerifiedPages, formats ...Format) (*File, error) {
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
	file := &File{path: path, key: rand.Uint64(), verified: verified}
	if info.Size() < headerSize+trailerSize {
		return nil, file.Errorf("size %d is below the minimum", info.Size())
	}
	if file.data, err = unix.Mmap(int(descriptor.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	if err := file.CatchDamage(func() error { return file.parse(formats) }); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (f *File) parse(formats []Format) error {
	size := uint64(len(f.data))
	trailer := f.data[size-trailerSize:]
	pagesSize, sectionCount := binary.LittleEndian.Uint64(trailer), uint64(binary.LittleEndian.Uint16(trailer[8:]))
	tableOffset := size - trailerSize - 16*sectionCount
	checkedOffset := tableOffset
	f.pageShift = uint(binary.LittleEndian.Uint16(trailer[10:]))
	if f.pageShift == 0 {
		f.pageShift, checkedOffset = 16, pagesSize
	}
	if tableOffset > size || pagesSize < headerSize || pagesSize > tableOffset || pagesSize%8 != 0 ||
		crc32.Checksum(f.data[checkedOffset:size-4], castagnoli) != binary.LittleEndian.Uint32(trailer[12:]) {
		return f.Errorf("the trailer fails its checksum")
	}
	if pageCount := (pagesSize-1)>>f.pageShift + 1; f.pageShift > 16 || pagesSize+4*pageCount != tableOffset {
		return f.Errorf("size %d does not match the trailer", size)
	}
	f.pages, f.checksums = f.data[:pagesSize], castSlice[uint32](f.data[pagesSize:tableOffset])
	f.verifyPages(0, 0)
	f.format = Format{string(f.data[:headerSize-1]), f.data[headerSize-1], int(sectionCount)}
	if !slices.Contains(formats, f.format) {
		return fmt.Errorf("%s has format %q version %d, expected %q version %d", f.path, f.format.Magic, f.format.Version, formats[0].Magic, formats[0].Version)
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

// Version returns the version of the file's format.
func (f *File) Version() byte { return f.format.Version }

// memoryFault is the panic value of a memory fault; see debug.SetPanicOnFault.
type memoryFault interface {
	error
	Addr() uintptr
}

// ExplainPanic returns an ErrInvalid if cause is a fault in this file or any failed checksum, or else nil.
func (f *File) ExplainPanic(cause any) error {
	err, _ := cause.(error)
	if errors.Is(err, ErrInvalid) {
		return err
	}
	if fault, isFault := errors.AsType[memoryFault](err); isFault {
		if offset := fault.Addr() - uintptr(unsafe.Pointer(unsafe.SliceData(f.data))); offset < uintptr(len(f.data)) {
			return f.Errorf("the page at offset %d cannot be read", offset)
		}
	}
	return nil
}

// CatchDamage returns the result of read, or the ErrInvalid that explains its panic.
func (f *File) CatchDamage(read func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = f.ExplainPanic(cause)
			if err == nil {
				panic(cause)
			}
		}
	}()
	return read()
}

// Close unmaps the file and invalidates its sections.
func (f *File) Close() {
	if f.group != nil {
		f.leaveCache()
	}
	_ = unix.Munmap(f.data) // It fails only for a slice that Mmap did not return.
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
