package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"panedb/internal/disk"
	"panedb/internal/rules/recording"
)

// A backup is a directory with one file of pages for each time slice, and a manifest,
// which is written last:
//
//	manifest.json         a Manifest
//	samples-TIME.pages    (size:u32 page)*
//	deletion-ID-samples-TIME.pages, recorded.pages    likewise
//	identities.pages, elections.pages                 likewise, with state pages
const (
	manifestName    = "manifest.json"
	manifestVersion = 1
)

// Manifest describes a complete backup. Times are Unix milliseconds.
type Manifest struct {
	Version   int    `json:"version"`
	Epoch     uint64 `json:"epoch"`
	Watermark int64  `json:"watermark"`
	// LabelSettings is the ingest.Service.HashLabelSettings of the source, or 0 if that is an earlier release.
	LabelSettings int64 `json:"labelSettings,omitempty"`
	// Files has the recorded points that were not stored, and then the slices by time.
	Files []File `json:"files"`
	// FilesSHA256 is the checksum of Files as compact JSON.
	FilesSHA256 string `json:"filesSha256"`
	// Rules is a recording.BackupState, or empty in a backup of an earlier release. Earlier releases ignore it and the next two fields.
	Rules json.RawMessage `json:"rules,omitempty"`
	// PendingFiles is parallel to the deletions of Rules, and has their samples. Files lacks those.
	PendingFiles [][]File `json:"pendingFiles,omitempty"`
	// RulesSHA256 is the checksum of both, as a compact JSON array.
	RulesSHA256 string `json:"rulesSha256,omitempty"`
	// StateFiles has the sender state, and StateSHA256 is its checksum. Releases before topology.ClusterVersion4 ignore both.
	StateFiles  []File `json:"stateFiles,omitempty"`
	StateSHA256 string `json:"stateSha256,omitempty"`
	// Warning is set by Create and Restore.
	Warning string `json:"-"`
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

// SumFiles returns the number of samples and the bytes of all files.
func (m Manifest) SumFiles() (sampleCount, size int64) {
	for _, file := range m.listAllFiles() {
		sampleCount, size = sampleCount+file.SampleCount, size+file.Size
	}
	return sampleCount, size
}

// GetNewestTime returns the newest timestamp of any file, or the watermark if there is no file.
func (m Manifest) GetNewestTime() int64 {
	if len(m.Files) == 0 {
		return m.Watermark
	}
	return slices.MaxFunc(m.Files, func(a, b File) int { return cmp.Compare(a.NewestTime, b.NewestTime) }).NewestTime
}

func (m Manifest) listSampleFiles() []File {
	return append(slices.Concat(m.PendingFiles...), m.Files...)
}

func (m Manifest) listAllFiles() []File { return append(m.listSampleFiles(), m.StateFiles...) }

func (m Manifest) hashState() string {
	if len(m.StateFiles) == 0 {
		return ""
	}
	return hashJSON(m.StateFiles)
}

func (m Manifest) decodeRules() (state recording.BackupState, err error) {
	if len(m.Rules) > 0 {
		err = json.Unmarshal(m.Rules, &state)
	}
	return state, err
}

func (m Manifest) hashRules() string {
	if len(m.Rules)+len(m.PendingFiles) == 0 {
		return ""
	}
	return hashJSON([]any{m.Rules, m.PendingFiles})
}

func hashJSON(value any) string {
	encoded, _ := json.Marshal(value) // Strings and integers cannot fail.
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}

// writeManifest makes the backup durable and complete.
func writeManifest(directory string, manifest Manifest) error {
	manifest.FilesSHA256, manifest.RulesSHA256, manifest.StateSHA256 = hashJSON(manifest.Files), manifest.hashRules(), manifest.hashState()
	content, _ := json.MarshalIndent(manifest, "", "  ") // Strings and integers cannot fail.
	return disk.ReplaceFile(filepath.Join(directory, manifestName), append(content, '\n'), disk.PrivateFileMode)
}

func readManifest(directory string) (manifest Manifest, err error) {
	path := filepath.Join(directory, manifestName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, ErrInvalid.Errorf("%s does not exist: the directory is not a backup, or the backup did not finish", path)
	} else if err != nil {
		return manifest, err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &manifest); err != nil {
		return manifest, ErrInvalid.Errorf("%s: %w", path, err)
	}
	if manifest.Version != manifestVersion {
		return manifest, ErrInvalid.Errorf("%s has version %d, and this release reads version %d", path, manifest.Version, manifestVersion)
	}
	if manifest.FilesSHA256 != hashJSON(manifest.Files) || manifest.StateSHA256 != manifest.hashState() {
		return manifest, ErrInvalid.Errorf("the list of files in %s fails its checksum", path)
	} else if manifest.RulesSHA256 != manifest.hashRules() {
		return manifest, ErrInvalid.Errorf("the rules in %s fail their checksum", path)
	}
	for _, file := range manifest.listAllFiles() {
		if !filepath.IsLocal(file.Name) {
			return manifest, ErrInvalid.Errorf("%s lists %q, which is outside the backup", path, file.Name)
		}
	}
	return manifest, nil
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
	return []File{w.info}, errors.Join(w.file.Sync(), w.file.Close())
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
