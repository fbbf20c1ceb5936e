package partition

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// An install replaces a partition that has never had a series by the checkpoint of another cluster. Each node has
// staged that checkpoint beforehand. A replica that lacks it fails, and gets a snapshot from a peer.
//
//	install = restoreID:varint lastBarrier count (length command)*

// PreparedFileName marks a staged checkpoint that is complete and durable.
const PreparedFileName = "prepared"

// EncodeInstall returns the command that installs the checkpoint staged for restoreID, whose barriers have at most the
// number lastBarrier, and applies commands in the same step. It needs topology.ClusterVersion5. Its result is an InstallState.
func EncodeInstall(restoreID int64, lastBarrier uint64, commands [][]byte) []byte {
	encoder := appendCommandHeader(nil, kindInstall)
	encoder.Varint(restoreID)
	encoder.Uvarint(lastBarrier)
	wire.EncodeList(encoder, commands, (*wire.Encoder).Blob)
	return encoder.Bytes
}

// InstallState describes a partition to a restore. One that IsEmpty after the command has not yet applied a barrier after lastBarrier.
type InstallState struct {
	// RestoreID is that of the install, or 0.
	RestoreID int64 `json:"restoreId"`
	IsEmpty   bool  `json:"isEmpty"`
}

// GetInstallState returns the state at the last applied command.
func (r *Replica) GetInstallState() InstallState {
	r.applyMutex.Lock()
	defer r.applyMutex.Unlock()
	return InstallState{r.install.restoreID, r.install.restoreID == 0 && r.store.GetNextSeriesID() == 0}
}

// installSection is the manifestSection of a replica that began with an install.
type installSection struct{ restoreID int64 }

func (s *installSection) isEmpty() bool                { return s.restoreID == 0 }
func (s *installSection) encode(encoder *wire.Encoder) { encoder.Varint(s.restoreID) }
func (s *installSection) decode(decoder *wire.Decoder) { s.restoreID = decoder.Varint() }

// Installer is a Set whose replicas apply the command of EncodeInstall.
type Installer struct {
	*Set
	// Directory holds the staged checkpoints, on the file system of the replicas.
	Directory string
}

// FormatStagingName returns the directory of a restore within Installer.Directory. It has an exported checkpoint for each partition number.
func FormatStagingName(restoreID int64) string {
	return fmt.Sprintf("restore-%016x", uint64(restoreID))
}

// Open is the replica.Factory of the partition groups.
func (i Installer) Open(group replica.GroupID, directory string, manifest []byte) (replica.StateMachine, error) {
	opened, err := i.Set.Open(group, directory, manifest)
	if err != nil {
		return nil, err
	}
	return &installingReplica{Replica: opened.(*Replica), installer: i, directory: directory}, nil
}

// installingReplica replaces its Replica, as the host does for a snapshot, so that readers need no lock.
type installingReplica struct {
	*Replica
	installer Installer
	directory string
	// imported is set from an install until the next checkpoint.
	imported *replica.Export
	// failure is that of an install.
	failure error
}

// IsInstall reports whether command is one of EncodeInstall.
func IsInstall(command []byte) bool {
	return bytes.HasPrefix(command, []byte{commandVersion, kindInstall})
}

// IsInstallOf reports whether command is a complete one of EncodeInstall, for the checkpoints in stagingName.
func IsInstallOf(command []byte, stagingName string) bool {
	if !IsInstall(command) || len(command) < commandHeaderLength {
		return false
	}
	decoder := wire.NewDecoder(command[commandHeaderLength:])
	restoreID, _, _ := decodeInstall(decoder)
	return decoder.Finish() == nil && FormatStagingName(restoreID) == stagingName
}

func decodeInstall(decoder *wire.Decoder) (restoreID int64, lastBarrier uint64, commands [][]byte) {
	return decoder.Varint(), decoder.Uvarint(), wire.DecodeList(decoder, (*wire.Decoder).Blob)
}

func (m *installingReplica) Apply(index uint64, commands [][]byte, results []any) {
	for position := slices.IndexFunc(commands, IsInstall); position >= 0; position = slices.IndexFunc(commands, IsInstall) {
		m.Replica.Apply(index, commands[:position], results[:position])
		results[position] = m.applyInstall(index, wire.NewDecoder(commands[position][commandHeaderLength:]))
		commands, results = commands[position+1:], results[position+1:]
	}
	m.Replica.Apply(index, commands, results)
	if m.failure != nil { // The report is repeated, since a replay at the start precedes the handler.
		m.set.reportCorruption(replica.PartitionGroup(m.id), m.failure)
	}
}

func (m *installingReplica) applyInstall(index uint64, decoder *wire.Decoder) (result any) {
	restoreID, lastBarrier, commands := decodeInstall(decoder)
	if err := m.Err(); err != nil {
		return err
	}
	err := decoder.Finish()
	if err == nil && m.GetInstallState().IsEmpty && m.LastBarrier().Number > lastBarrier {
		err = m.replaceReplica(restoreID, index, commands)
	}
	if err != nil {
		m.failure = store.ErrCorrupt.Errorf("partition %d cannot install the backup at log index %d: %w", m.id, index, err)
		m.publishState(m.LastBarrier(), m.failure)
		return m.failure
	}
	return m.GetInstallState()
}

func (m *installingReplica) replaceReplica(restoreID int64, index uint64, commands [][]byte) error {
	staged := filepath.Join(m.installer.Directory, FormatStagingName(restoreID), strconv.Itoa(int(m.id)))
	if _, err := os.Stat(filepath.Join(staged, PreparedFileName)); err != nil {
		return err
	}
	export, err := replica.ReadExport(staged)
	if err != nil {
		return err
	} else if err := export.LinkFiles(m.directory); err != nil {
		return err
	}
	next, err := openReplica(m.set, replica.PartitionGroup(m.id), m.directory, export.GetManifest())
	if err != nil {
		return err
	}
	previous := m.Replica
	next.takeOver(previous, restoreID)
	next.Apply(index, commands, make([]any, len(commands)))
	m.Replica, m.imported = next, export
	m.set.mutex.Lock()
	m.set.replicas[m.id] = next
	m.set.mutex.Unlock()
	return previous.Close()
}

// takeOver replaces the state that belongs to the source cluster by that of previous.
func (r *Replica) takeOver(previous *Replica, restoreID int64) {
	r.install.restoreID, r.deletions = restoreID, previous.deletions
	r.store.ReplaceEmptyStore(previous.LastBarrier())
	r.publishState(r.store.LastBarrier(), nil)
	// The source's producers would move the watermark before the other partitions are installed.
	r.producers = watermark.Tracker{}
	r.publishProducerCount(0)
	r.active.removeAll() // Series that have ended since the backup would count toward the limits.
	var alerts wire.Encoder
	previous.alerts.encode(&alerts)
	r.alerts = AlertTable{}
	r.alerts.decode(wire.NewDecoder(alerts.Bytes))
	r.metadata.addEntries(previous.metadata.listAllEntries(), kindMetadata3)
}

func (m *installingReplica) NeedsCheckpoint() bool {
	return m.imported != nil && m.Err() == nil || m.Replica.NeedsCheckpoint()
}

func (m *installingReplica) Checkpoint() func() (replica.Snapshot, error) {
	write, imported := m.Replica.Checkpoint(), m.imported
	m.imported = nil
	return func() (replica.Snapshot, error) {
		snapshot, err := write()
		snapshot.Imported = imported
		return snapshot, err
	}
}

// OpenExport returns a Set of its own with the replica of an exported checkpoint. The caller closes that replica.
func OpenExport(id topology.PartitionID, directory string) (*Set, *Replica, error) {
	export, err := replica.ReadExport(directory)
	if err != nil {
		return nil, nil, err
	}
	set := NewSet(Config{})
	opened, err := set.Open(replica.PartitionGroup(id), directory, export.GetManifest())
	if err != nil {
		return nil, nil, err
	}
	return set, opened.(*Replica), nil
}

// GetLastDeletionID is store.Store.GetLastDeletionID.
func (r *Replica) GetLastDeletionID() uint64 { return r.store.GetLastDeletionID() }

// ListMetadataByTenant returns all entries, with the names by which their tenants know the families.
func (r *Replica) ListMetadataByTenant() map[tenant.ID][]MetricMetadata {
	entries := map[tenant.ID][]MetricMetadata{}
	for _, entry := range r.metadata.listAllEntries() {
		owner, family := tenant.SplitName(entry.Family)
		entries[owner] = append(entries[owner], MetricMetadata{family, entry.Metadata})
	}
	return entries
}
