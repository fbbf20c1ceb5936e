package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"panedb/internal/disk"
)

// The files of a host:
//
//	wal/NUMBER.wal
//	groups/ID/checkpoint          a descriptor; replacing it is the commit point
//	groups/ID/state-GENERATION/   the state machine's files
//	groups/ID/incoming/           a snapshot that is being received
const (
	logDirectoryName      = "wal"
	groupsDirectoryName   = "groups"
	descriptorFileName    = "checkpoint"
	incomingDirectoryName = "incoming"
)

// ExtentFileName is the base name of Config.ExtentPath.
const ExtentFileName = "log-extent"

var (
	errDescriptorMissing = errors.New("is missing, although the replica existed; restore it, or a backup")
	errNewFileUnreadable = errors.New("read a new file of the checkpoint")
)

// groupDirectory manages the files of one group. Calls that replace the
// descriptor are serialized by the group's worker.
type groupDirectory struct {
	path string
	// uncommittedNames holds the new files of the checkpoints since the last successful one.
	uncommittedNames []string

	mutex   sync.Mutex
	current descriptor
	// While pinCount snapshots are being sent, obsolete files are not deleted.
	pinCount      int
	obsoletePaths []string
}

func (d *groupDirectory) getStatePath(generation uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("state-%d", generation))
}

func (d *groupDirectory) getIncomingPath() string {
	return filepath.Join(d.path, incomingDirectoryName)
}

func (d *groupDirectory) getDescriptor() descriptor {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.current
}

// isListed reports whether the current checkpoint still needs a file.
func (d *groupDirectory) isListed(generation uint64, name string) bool {
	current := d.getDescriptor()
	return current.generation == generation && slices.ContainsFunc(current.files, func(file fileDescriptor) bool { return file.name == name })
}

// load reads the descriptor and deletes everything that it does not list.
func (d *groupDirectory) load() error {
	path := filepath.Join(d.path, descriptorFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		// The first descriptor is durable before the first state directory is created.
		if d.hasStateDirectory() {
			return d.newMissingDescriptorError()
		}
		return nil
	}
	if err == nil {
		d.current, err = decodeDescriptor(data)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	// A killed process may have renamed the descriptor without syncing.
	if err := disk.SyncDirectory(d.path); err != nil {
		return err
	}
	if err := d.removeOtherGenerations(d.current.generation); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(d.getIncomingPath()), removeUnlistedFiles(d.getStatePath(d.current.generation), d.current.indexFiles()))
}

func (d *groupDirectory) hasStateDirectory() bool {
	entries, _ := os.ReadDir(d.path) // A missing directory has none.
	return slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.IsDir() && entry.Name() != incomingDirectoryName })
}

func (d *groupDirectory) newMissingDescriptorError() error {
	return fmt.Errorf("%s %w", filepath.Join(d.path, descriptorFileName), errDescriptorMissing)
}

func (d *groupDirectory) removeOtherGenerations(generation uint64) error {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		path := filepath.Join(d.path, entry.Name())
		if entry.IsDir() && path != d.getStatePath(generation) && path != d.getIncomingPath() {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

func removeUnlistedFiles(directory string, listed map[string]fileContents) error {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		name, err := filepath.Rel(directory, path)
		if _, isListed := listed[name]; err != nil || isListed {
			return err
		}
		return os.Remove(path)
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// verifySizes detects missing and truncated files without reading them.
func (d *groupDirectory) verifySizes(current *descriptor) error {
	for _, file := range current.files {
		path := filepath.Join(d.getStatePath(current.generation), file.name)
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		if info.Size() != file.size {
			return fmt.Errorf("%s has %d bytes, expected %d", path, info.Size(), file.size)
		}
	}
	return nil
}

func (d *groupDirectory) writeDescriptor(next descriptor) error {
	if err := disk.ReplaceFile(filepath.Join(d.path, descriptorFileName), next.encode(), disk.FileMode); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.current = next
	return nil
}

// commitCheckpoint makes a Snapshot of the running state machine durable, and
// deletes the files that only earlier ones listed, committed or not.
func (d *groupDirectory) commitCheckpoint(next descriptor, snapshot Snapshot, verify func(path string) error) error {
	previous := d.getDescriptor()
	statePath, hashed := d.getStatePath(previous.generation), previous.indexFiles()
	next.generation, next.manifest = previous.generation, snapshot.Manifest
	if snapshot.Imported != nil {
		maps.Copy(hashed, snapshot.Imported.descriptor.indexFiles())
	}
	for _, name := range snapshot.Files {
		name = filepath.Clean(name)
		if !filepath.IsLocal(name) {
			return fmt.Errorf("the snapshot lists %q, which is not a relative path inside %s", name, statePath)
		}
		contents, isHashed := hashed[name]
		if !isHashed {
			if !slices.Contains(d.uncommittedNames, name) {
				d.uncommittedNames = append(d.uncommittedNames, name)
			}
			// The file may have been damaged since it was written. If it is intact after the hash, it was before.
			var err error
			path := filepath.Join(statePath, name)
			if contents, err = hashFile(path); err == nil {
				err = verify(path)
			}
			if err != nil {
				return fmt.Errorf("%w: %w", errNewFileUnreadable, err)
			}
		}
		next.files = append(next.files, fileDescriptor{name, contents})
	}
	if err := disk.SyncDirectory(statePath); err != nil {
		return err
	}
	if err := d.writeDescriptor(next); err != nil {
		return err
	}
	listed := next.indexFiles()
	d.pin()
	for _, name := range slices.AppendSeq(d.uncommittedNames, maps.Keys(hashed)) {
		if _, isListed := listed[name]; !isListed {
			d.markObsolete(filepath.Join(statePath, name))
		}
	}
	d.uncommittedNames = nil
	d.unpin()
	return nil
}

// commitGeneration switches to a new state machine directory: the incoming one
// for a snapshot, otherwise an empty one. It may be repeated after an error.
func (d *groupDirectory) commitGeneration(next descriptor, isSnapshot bool) error {
	next.generation = d.getDescriptor().generation + 1
	statePath := d.getStatePath(next.generation)
	if err := disk.CreateDirectory(d.path); err != nil {
		return err
	}
	if _, err := os.Stat(d.getIncomingPath()); !isSnapshot || err == nil {
		if err := os.RemoveAll(statePath); err != nil {
			return err
		}
		if isSnapshot {
			if err := os.Rename(d.getIncomingPath(), statePath); err != nil {
				return err
			}
		}
	}
	if err := disk.SyncDirectory(d.path); err != nil {
		return err
	}
	if err := d.writeDescriptor(next); err != nil {
		return err
	}
	_ = d.removeOtherGenerations(next.generation) // the next start deletes what remains
	return nil
}

// pin returns the descriptor and keeps its files until unpin, or until the
// generation changes.
func (d *groupDirectory) pin() descriptor {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pinCount++
	return d.current
}

func (d *groupDirectory) markObsolete(path string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.obsoletePaths = append(d.obsoletePaths, path)
}

func (d *groupDirectory) unpin() {
	var paths []string
	d.mutex.Lock()
	d.pinCount--
	if d.pinCount == 0 {
		paths, d.obsoletePaths = d.obsoletePaths, nil
	}
	d.mutex.Unlock()
	for _, path := range paths {
		_ = os.Remove(path) // the next start deletes what remains
	}
}
