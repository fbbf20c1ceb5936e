package replica

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"

	"panedb/internal/replica/consensus"
	"panedb/internal/replica/wal"
)

// restoredGroup is a group as it was found on disk.
type restoredGroup struct {
	*group
	state     *consensus.State
	openError error
	// firstSegment is the oldest with entries of a group whose descriptor is lost, or 0.
	firstSegment uint32
}

// restorer is the wal.Visitor of a start.
type restorer struct {
	host   *Host
	groups map[GroupID]*restoredGroup
}

func (r *restorer) VisitRecord(record *wal.Record) error {
	id := GroupID(record.Group)
	if r.groups[id] == nil {
		r.groups[id] = &restoredGroup{group: newGroup(r.host, id), state: consensus.NewState(consensus.Checkpoint{})}
	}
	group := r.groups[id]
	if group.directory.getDescriptor().generation > 0 {
		return group.state.Replay(&record.Record)
	}
	// A group's descriptor is durable before its first record, and outlives its replica.
	if group.openError == nil {
		group.openError = group.directory.newMissingDescriptorError()
	}
	if group.firstSegment == 0 && len(record.Entries) > 0 {
		group.firstSegment = record.Entries[0].Location.Segment
	}
	return nil
}

func (r *restorer) VisitCorruption(cause error) {
	r.host.config.Logger.Error("The write-ahead log is corrupt; affected replicas recover from their peers, or wait for a forced recovery if they have none", "err", cause)
	r.host.isLogCorrupt = true
	for _, group := range r.groups {
		group.state.MarkDamaged()
	}
}

// restoreGroups reads the descriptors and the log, and opens the state machines.
func (h *Host) restoreGroups() (*restorer, error) {
	entries, err := os.ReadDir(filepath.Join(h.config.Directory, groupsDirectoryName))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	restored := &restorer{host: h, groups: map[GroupID]*restoredGroup{}}
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			if restored.groups[GroupID(id)], err = h.loadGroup(GroupID(id)); err != nil {
				return nil, err
			}
		}
	}
	h.log, err = wal.Open(wal.Options{
		Directory:    filepath.Join(h.config.Directory, logDirectoryName),
		ExtentPath:   h.config.ExtentPath,
		Owner:        fmt.Sprintf("%s/%d", h.config.ClusterID, h.config.Node),
		SegmentBytes: min(h.config.MaxLogBytes/64, maxSegmentBytes),
		Sync:         h.config.syncLog,
	}, restored)
	if err != nil {
		return nil, err
	}
	var openers errgroup.Group
	openers.SetLimit(cap(h.applySlots))
	for _, group := range restored.groups {
		openers.Go(func() error {
			group.openError = errors.Join(group.openError, group.openMachine())
			return nil
		})
	}
	return restored, openers.Wait()
}

func (h *Host) loadGroup(id GroupID) (*restoredGroup, error) {
	restored := &restoredGroup{group: newGroup(h, id)}
	if err := restored.directory.load(); errors.Is(err, errDescriptorChecksum) || errors.Is(err, errDescriptorMissing) {
		restored.openError = err
	} else if err != nil {
		return nil, err
	}
	checkpoint := restored.directory.getDescriptor().Checkpoint
	if owner := checkpoint.Replica.Node(); owner != 0 && owner != h.config.Node {
		return nil, fmt.Errorf("%s belongs to node %d, but this is node %d", restored.directory.path, owner, h.config.Node)
	}
	restored.state = consensus.NewState(checkpoint)
	return restored, nil
}
