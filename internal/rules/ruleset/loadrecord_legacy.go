package ruleset

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"panedb/internal/disk"
)

// Before topology.ClusterVersion3, a node's loadRecord is two files in its data directory.
const (
	digestFileName = "rules-digest"
	// filesDigestFileName holds FilesDigest and then Digest, which invalidates it if only the other file is replaced.
	filesDigestFileName = "rule-files-digest"
)

func (l *Loader) readDigestFiles() (record loadRecord, found bool) {
	digest, err := os.ReadFile(filepath.Join(l.config.Directory, digestFileName))
	bothDigests, _ := os.ReadFile(filepath.Join(l.config.Directory, filesDigestFileName))
	if filesDigest, isValid := bytes.CutSuffix(bothDigests, digest); isValid {
		record.FilesDigest = string(filesDigest)
	}
	record.Digest = string(digest)
	return record, err == nil
}

func (l *Loader) writeDigestFiles(record loadRecord) error {
	// This file is first, since it alone keeps a restart after a crash from publishing.
	if err := writeDigestFile(filepath.Join(l.config.Directory, digestFileName), record.Digest); err != nil {
		return err
	}
	return writeDigestFile(filepath.Join(l.config.Directory, filesDigestFileName), record.FilesDigest+record.Digest)
}

// recordStartWithoutRules makes a later start with --rules a change, at every cluster version. It
// spares the coordinator one document for each such node. After a failure, that start needs a reload.
func (l *Loader) recordStartWithoutRules() {
	if _, found := l.readDigestFiles(); !found {
		_ = os.WriteFile(filepath.Join(l.config.Directory, digestFileName), nil, 0o600)
	}
}

// writeDigestFile replaces the file at path. If that fails, as on a full disk, it overwrites the existing block.
// digest fits in one sector and the file is never emptied, so a crash leaves the old or the new digest.
func writeDigestFile(path, digest string) error {
	replaceErr := disk.ReplaceFile(path, []byte(digest), 0o600)
	if replaceErr == nil {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return replaceErr
	}
	if _, err = file.WriteString(digest); err == nil {
		err = file.Truncate(int64(len(digest)))
	}
	return errors.Join(err, disk.SyncFile(file), file.Close())
}
