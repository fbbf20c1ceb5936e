package mapped

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"

	"panedb/internal/disk"
)

// Writer writes the sections of a new file in order. Finish reports any write error.
type Writer struct {
	format       Format
	verified     *VerifiedPages
	isFinished   bool
	file         *os.File
	buffer       *bufio.Writer
	pages        pageChecksummer
	size         uint64
	sectionStart uint64
	sections     []extent
}

// syncBytes is the most that a Writer leaves unsynced. The log's fsyncs wait behind
// that writeback: 50 to 70 ms behind 128 MiB (journal/write-path.md).
const syncBytes = 4 << 20

// pageChecksummer writes to a file, checksums each page, and syncs every syncBytes.
type pageChecksummer struct {
	file      *os.File
	size      int
	checksums []uint32
}

func (p *pageChecksummer) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		part := data[writtenCount:][:min(len(data)-writtenCount, syncBytes-p.size%syncBytes)]
		p.addChecksums(part)
		var count int
		if count, err = p.file.Write(part); err == nil && p.size%syncBytes == 0 {
			err = disk.SyncData(p.file)
		}
		writtenCount += count
	}
	return writtenCount, err
}

func (p *pageChecksummer) addChecksums(data []byte) {
	for len(data) > 0 {
		if p.size%pageSize == 0 {
			p.checksums = append(p.checksums, 0)
		}
		count, checksum := min(len(data), pageSize-p.size%pageSize), &p.checksums[len(p.checksums)-1]
		*checksum = crc32.Update(*checksum, castagnoli, data[:count])
		p.size, data = p.size+count, data[count:]
	}
}

// Create starts the file at path, which must not exist. The caller must call
// Finish or Abort.
func Create(path string, format Format, verified *VerifiedPages) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	writer := &Writer{format: format, verified: verified, file: file, pages: pageChecksummer{file: file}, sectionStart: headerSize}
	writer.buffer = bufio.NewWriterSize(&writer.pages, 256<<10)
	writer.Append(append([]byte(format.Magic), format.Version))
	return writer, nil
}

// Append adds data to the current section.
func (w *Writer) Append(data []byte) {
	_, _ = w.buffer.Write(data) // The buffer keeps the error for Flush.
	w.size += uint64(len(data))
}

// AppendString is Append for a string.
func (w *Writer) AppendString(text string) {
	_, _ = w.buffer.WriteString(text) // The buffer keeps the error for Flush.
	w.size += uint64(len(text))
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
	err := w.buffer.Flush()
	if err == nil {
		tail := append(append([]byte(nil), AsBytes(w.pages.checksums)...), AsBytes(w.sections)...)
		tail = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(tail, w.size), uint32(len(w.sections))|pageShift<<16)
		_, err = w.file.Write(binary.LittleEndian.AppendUint32(tail, crc32.Checksum(tail[4*len(w.pages.checksums):], castagnoli)))
	}
	if err == nil {
		err = errors.Join(w.file.Sync(), w.file.Close())
	}
	var file *File
	if err == nil {
		file, err = Open(w.file.Name(), w.verified, w.format)
	}
	w.isFinished = err == nil
	w.Abort()
	return file, err
}

// Abort deletes the file, unless Finish has succeeded.
func (w *Writer) Abort() {
	if w.isFinished {
		return
	}
	_ = w.file.Close()
	_ = os.Remove(w.file.Name())
}

// GetFormat returns the format of the file.
func (w *Writer) GetFormat() Format { return w.format }

// EndSections calls EndSection for as many of sections as the format has. An older format lacks the last ones.
func (w *Writer) EndSections(sections [][]byte) {
	for _, section := range sections[:w.format.SectionCount] {
		w.EndSection(section)
	}
}
