package backup

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"panedb/internal/disk"
	"panedb/internal/partition"
	"panedb/internal/rules/recording"
)

// pageSet is the files of pages of one tenant. Times are Unix milliseconds.
//
//	file = (size:u32 page)*
type pageSet struct {
	Watermark int64 `json:"watermark"`
	// LabelSettings is the ingest.Service.HashLabelSettings of the source, or 0 if that is an earlier release.
	LabelSettings int64 `json:"labelSettings,omitempty"`
	// Files has the recorded points that were not stored, and then the slices by time.
	Files []File `json:"files"`
	// Rules is a recording.BackupState, or empty in a backup of an earlier release.
	Rules json.RawMessage `json:"rules,omitempty"`
	// PendingFiles is parallel to the deletions of Rules, and has their samples. Files lacks those.
	PendingFiles [][]File `json:"pendingFiles,omitempty"`
	// ClientFiles repeats the samples of Files that clients have written among the points that those deletions remove.
	ClientFiles []File `json:"clientFiles,omitempty"`
	// StateFiles has the sender state.
	StateFiles []File                     `json:"stateFiles,omitempty"`
	Metadata   []partition.MetricMetadata `json:"metadata,omitempty"`
}

// File describes the samples of one time slice.
type File struct {
	Name string `json:"name"`
	// MinTime starts the slice, and NewestTime is its newest timestamp.
	MinTime     int64  `json:"minTime"`
	NewestTime  int64  `json:"newestTime"`
	SampleCount int64  `json:"sampleCount"`
	Size        int64  `json:"size"`
	SHA256      string `json:"sha256"`
}

// addPages appends the files and the metadata of other, and returns p.
func (p *pageSet) addPages(other *pageSet) *pageSet {
	p.Files, p.StateFiles, p.Metadata = append(p.Files, other.Files...), append(p.StateFiles, other.StateFiles...), append(p.Metadata, other.Metadata...)
	p.ClientFiles = append(p.ClientFiles, other.ClientFiles...)
	for index, files := range other.PendingFiles {
		if index == len(p.PendingFiles) {
			p.PendingFiles = append(p.PendingFiles, nil)
		}
		p.PendingFiles[index] = append(p.PendingFiles[index], files...)
	}
	return p
}

// sumFiles returns the number of samples and the bytes of files.
func sumFiles(files []File) (sampleCount, size int64) {
	for _, file := range files {
		sampleCount, size = sampleCount+file.SampleCount, size+file.Size
	}
	return sampleCount, size
}

// getNewestTime returns the newest timestamp of any of Files, or the watermark if there is none.
func (p pageSet) getNewestTime() int64 {
	if len(p.Files) == 0 {
		return p.Watermark
	}
	return slices.MaxFunc(p.Files, func(a, b File) int { return cmp.Compare(a.NewestTime, b.NewestTime) }).NewestTime
}

func (p pageSet) listSampleFiles() []File {
	return append(slices.Concat(p.PendingFiles...), p.Files...)
}

func (p pageSet) listAllFiles() []File { return append(p.listSampleFiles(), p.StateFiles...) }

func decodeRules(encoded json.RawMessage) (state recording.BackupState, err error) {
	if len(encoded) > 0 {
		err = json.Unmarshal(encoded, &state)
	}
	return state, err
}

func hashJSON(value any) string {
	encoded, _ := json.Marshal(value) // Strings and integers cannot fail.
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}

// fileWriter writes the pages of one slice, from any goroutine. It creates its
// file at the first page.
type fileWriter struct {
	directory string
	mutex     sync.Mutex
	info      File
	file      *os.File
	checksum  hash.Hash
}

func newFileWriter(directory string, minTime int64) *fileWriter {
	info := File{Name: fmt.Sprintf("samples-%d.pages", minTime), MinTime: minTime, NewestTime: math.MinInt64}
	return &fileWriter{directory: directory, info: info, checksum: sha256.New()}
}

func (w *fileWriter) addPage(reply exportReply) (err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.file == nil {
		if w.file, err = os.OpenFile(filepath.Join(w.directory, w.info.Name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, disk.PrivateFileMode); err != nil {
			return err
		}
	}
	record := append(binary.LittleEndian.AppendUint32(nil, uint32(len(reply.page))), reply.page...)
	w.info.SampleCount, w.info.Size = w.info.SampleCount+reply.sampleCount, w.info.Size+int64(len(record))
	w.info.NewestTime = max(w.info.NewestTime, reply.newestTime)
	_, err = io.MultiWriter(w.file, w.checksum).Write(record)
	return err
}

// finish closes the file. It returns no element if no page was added.
func (w *fileWriter) finish() ([]File, error) {
	if w.file == nil {
		return nil, nil
	}
	w.info.SHA256 = hex.EncodeToString(w.checksum.Sum(nil))
	return []File{w.info}, errors.Join(disk.SyncFile(w.file), w.file.Close())
}

// readPages calls visit with each page of a file, and then compares its checksum.
func readPages(directory string, info File, visit func(page []byte) error) error {
	path := filepath.Join(directory, info.Name)
	file, err := os.Open(path)
	if err != nil {
		return ErrInvalid.Errorf("%w", err)
	}
	defer file.Close()
	checksum := sha256.New()
	reader := bufio.NewReader(io.TeeReader(file, checksum))
	for offset := int64(0); ; {
		var size uint32
		if err := binary.Read(reader, binary.LittleEndian, &size); errors.Is(err, io.EOF) {
			break
		} else if err != nil || size > maxPageBytes {
			return ErrInvalid.Errorf("%s has no valid page size at offset %d", path, offset)
		}
		page := make([]byte, size)
		if _, err := io.ReadFull(reader, page); err != nil {
			return ErrInvalid.Errorf("%s: read the page at offset %d: %w", path, offset, err)
		}
		if err := visit(page); err != nil {
			return err
		}
		offset += 4 + int64(size)
	}
	if hex.EncodeToString(checksum.Sum(nil)) != info.SHA256 {
		return ErrInvalid.Errorf("%s fails its checksum", path)
	}
	return nil
}

// readSeries calls visit as decodePage does, for each page of a file.
func readSeries(directory string, info File, visit func(Series) error) error {
	return readPages(directory, info, func(page []byte) error { return decodePage(page, visit) })
}
