package mapped

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"
	"slices"
)

// writeSize is the size and alignment of writes. It lets a file system with large
// folios cache the file in huge pages.
const writeSize = 2 << 20

// Writer writes the sections of a new file in order. Finish reports any write error.
type Writer struct {
	format       Format
	file         *os.File
	buffer       []byte
	err          error
	size         uint64
	checksums    []uint32
	sectionStart uint64
	sections     []extent
}

// Create starts the file at path, which must not exist. The caller must call
// Finish or Abort.
func Create(path string, format Format) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	writer := &Writer{format: format, file: file, sectionStart: headerSize}
	writer.Append(append([]byte(format.Magic), format.Version))
	return writer, nil
}

// Append adds data to the current section.
func (w *Writer) Append(data []byte) {
	w.size += uint64(len(data))
	for len(data) > 0 {
		count := min(len(data), writeSize-len(w.buffer))
		if w.buffer, data = append(w.buffer, data[:count]...), data[count:]; len(w.buffer) == writeSize {
			w.flush()
		}
	}
}

// flush checksums and writes the buffer, which starts at a page boundary.
func (w *Writer) flush() {
	for page := range slices.Chunk(w.buffer, pageSize) {
		w.checksums = append(w.checksums, crc32.Checksum(page, castagnoli))
	}
	if w.err == nil {
		_, w.err = w.file.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
}

// EndSection adds data to the current section and starts the next one.
func (w *Writer) EndSection(data []byte) {
	w.Append(data)
	w.sections = append(w.sections, extent{w.sectionStart, w.size - w.sectionStart})
	var padding [8]byte
	w.Append(padding[:-w.size%8])
	w.sectionStart = w.size
}

// Finish completes and fsyncs the file, but not its directory, and opens it.
// After an error the file is deleted.
func (w *Writer) Finish() (*File, error) {
	w.flush()
	err := w.err
	if err == nil {
		tail := append(append([]byte(nil), AsBytes(w.checksums)...), AsBytes(w.sections)...)
		tail = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(tail, w.size), uint32(len(w.sections)))
		_, err = w.file.Write(binary.LittleEndian.AppendUint32(tail, crc32.Checksum(tail, castagnoli)))
	}
	if err == nil {
		err = errors.Join(w.file.Sync(), w.file.Close())
	}
	var file *File
	if err == nil {
		file, err = Open(w.file.Name(), w.format)
	}
	if err != nil {
		w.Abort()
	}
	return file, err
}

// Abort deletes the unfinished file.
func (w *Writer) Abort() {
	_ = w.file.Close()
	_ = os.Remove(w.file.Name())
}
