package partition

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"panedb/internal/partition/delta"
	"panedb/internal/partition/metricwatch"
	"panedb/internal/partition/pair"
	"panedb/internal/partition/selection"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// The manifest of a checkpoint (invariant I5). The host checksums it.
//
//	manifest = version:byte producers metadata lateness:varint elections activeSeries sections length storeManifest
//
// Version 1 lacks lateness, elections, activeSeries and sections, version 2 the last two, and
// version 3 sections. Version 5 is version 4 with Replica.hasVersion3, so older releases refuse it.
// Version 6 is written with Replica.hasVersion4: its delta records can have the shift of a restore.
// Version 7 is version 6 with Replica.hasVersion6.
const (
	manifestVersion                  = 7
	manifestVersionOfClusterVersion4 = 6
	manifestVersionOfClusterVersion3 = 5
	manifestVersionOfClusterVersion2 = 4
)

// Replica is the local copy of one partition. It implements
// replica.StateMachine; its other methods are safe for concurrent use.
type Replica struct {
	id                                        topology.PartitionID
	set                                       *Set
	logger                                    *slog.Logger
	store                                     *store.Store
	producers                                 watermark.Tracker
	metadata                                  *metadataTables
	pairs                                     pair.Tracker
	deletions                                 deletionCounts
	active                                    activeSeries
	watcher                                   metricwatch.Watcher
	alerts                                    AlertTable
	lateness                                  atomic.Int64
	registries                                registryTable
	deltas                                    delta.Table
	expiredDeltas                             delta.ExpiredSet
	deltaCharge, heldCharge, instrumentCharge memoryCharge
	deltaUsage                                tenantUsage
	metadataCharge, arrivalCharge             memoryCharge
	// instruments is empty before topology.ClusterVersion3.
	instruments   instrumentTable
	senderStreams senderStreams
	install       installSection
	selections    selection.Tracker
	// producerCount and ownershipBytes are the replica's parts of those of its Set.
	producerCount, ownershipBytes int
	// hasVersion3 is set once the log has had a command of topology.ClusterVersion3. From then on that version's
	// rules apply to commands of every kind. Until then a replica of an older release may apply the same log.
	hasVersion3 bool
	// hasVersion4 is set once the log has had a barrier of topology.ClusterVersion4. sectionCatchUps saves it.
	hasVersion4 bool
	// hasVersion6 is set once the log has had a barrier of topology.ClusterVersion6. From then on that version's rules apply to every command.
	hasVersion6 bool
	// hasVersion7 and hasVersion8 are the same for topology.ClusterVersion7 and topology.ClusterVersion8.
	hasVersion7, hasVersion8 bool
	// servedTime is the clock up to which the senders have had time to deliver their samples. It is 0 before topology.ClusterVersion9.
	servedTime int64

	// applyMutex is held during Apply.
	applyMutex     sync.Mutex
	appliedSamples atomic.Uint64
	lateSamples    atomic.Uint64
	state          atomic.Pointer[readState]
}

// readState is what readers wait on. It is immutable.
type readState struct {
	lastBarrier topology.Epoch
	err         error         // set once the replica is closed or has failed
	replaced    chan struct{} // closed when a newer state exists
}

func openReplica(set *Set, group replica.GroupID, directory string, manifest []byte) (*Replica, error) {
	r := &Replica{id: group.Partition(), set: set, metadata: newMetadataTables(), logger: set.config.Logger.With("partition", group.Partition())}
	var storeManifest []byte
	lateness := topology.MaxLateness
	if manifest != nil {
		decoder := wire.NewDecoder(manifest)
		version := decoder.Byte()
		if version == 0 || version > manifestVersion {
			decoder.Failf("format version %d, this release reads versions 1 to %d", version, manifestVersion)
		}
		r.hasVersion3, r.hasVersion6 = version > manifestVersionOfClusterVersion2, version > manifestVersionOfClusterVersion4
		r.producers.Decode(decoder)
		r.metadata.addEntries(DecodeMetadataList(decoder), kindMetadata7)
		if version > 1 {
			lateness = decoder.Varint()
			r.pairs.DecodeBase(decoder, version)
		}
		if version > 2 {
			r.active.decode(decoder)
		}
		if version > 3 {
			decodeSections(decoder, r.listSections())
		}
		storeManifest = decoder.Blob()
		if err := decoder.Finish(); err != nil {
			return nil, store.ErrCorrupt.Errorf("manifest of partition %d: %w", r.id, err)
		}
	}
	options := set.config.Store
	options.Logger, options.HasLegacyIDs = r.logger, !r.hasVersion3
	options.OnCorruption = func(err error) { set.reportCorruption(group, err) }
	var err error
	if r.store, err = store.Open(directory, storeManifest, options); err != nil {
		return nil, err
	}
	r.setLateness(lateness)
	r.selections.Store = r.store
	r.pairs.Store, r.pairs.Deltas, r.pairs.HasVersion3 = r.store, &r.deltas, r.hasVersion3
	r.pairs.HasVersion6 = r.hasVersion6
	r.pairs.SetWindow(r.store.LastBarrier().Watermark, lateness)
	r.deltas.OnResize, r.deltas.HasWideShifts = r.chargeDeltaTenant, r.hasVersion8
	r.recountDeltaTenants(r.deltas.IterateSizes)
	r.chargeMemory()
	r.active.attach(set, r.store)
	r.publishProducerCount(r.producers.CountProducers())
	r.state.Store(&readState{lastBarrier: r.store.LastBarrier(), replaced: make(chan struct{})})
	return r, nil
}

// publishState wakes the readers that wait for a barrier.
func (r *Replica) publishState(lastBarrier topology.Epoch, err error) {
	close(r.state.Swap(&readState{lastBarrier: lastBarrier, err: err, replaced: make(chan struct{})}).replaced)
}

// ObserveLoss implements replica.LossObserver.
func (r *Replica) ObserveLoss() {
	r.store.InvalidateHistory()
	r.selections.ObserveLoss()
}

// NeedsCheckpoint implements replica.StateMachine.
func (r *Replica) NeedsCheckpoint() bool {
	return r.state.Load().err == nil && r.store.NeedsCheckpoint()
}

// Checkpoint implements replica.StateMachine.
func (r *Replica) Checkpoint() func() (replica.Snapshot, error) {
	if err := r.state.Load().err; err != nil {
		return func() (replica.Snapshot, error) { return replica.Snapshot{}, err }
	}
	encoder := &wire.Encoder{Bytes: []byte{manifestVersionOfClusterVersion2}}
	switch {
	case r.hasVersion6:
		encoder.Bytes[0] = manifestVersion
	case r.hasVersion4:
		encoder.Bytes[0] = manifestVersionOfClusterVersion4
	case r.hasVersion3:
		encoder.Bytes[0] = manifestVersionOfClusterVersion3
	}
	r.producers.Encode(encoder)
	EncodeMetadataList(encoder, r.metadata.listAllEntries())
	encoder.Varint(r.GetLateness())
	r.pairs.EncodeBase(encoder)
	r.active.encode(encoder)
	encodeSections(encoder, r.listSections())
	writeStore := r.store.Checkpoint()
	return func() (replica.Snapshot, error) {
		storeManifest, files, err := writeStore()
		if err != nil {
			return replica.Snapshot{}, err
		}
		encoder.Blob(storeManifest)
		return replica.Snapshot{Manifest: encoder.Bytes, Files: files}, nil
	}
}

// Close implements replica.StateMachine. For open readers, see store.Store.Close.
func (r *Replica) Close() error {
	r.set.removeReplica(r)
	r.active.removeAll()
	r.publishProducerCount(0)
	r.publishOwnershipBytes(0)
	r.deltaCharge.setSize(r.set.deltaMemory, 0)
	r.recountDeltaTenants(new(delta.Table).IterateSizes)
	r.metadataCharge.setSize(r.set.metadataMemory, 0)
	r.arrivalCharge.setSize(r.set.arrivalMemory, 0)
	r.heldCharge.setSize(r.set.heldMemory, 0)
	r.instrumentCharge.setSize(r.set.instrumentMemory, 0)
	r.publishState(r.LastBarrier(), r.newClosedError())
	return r.store.Close()
}

func (r *Replica) newClosedError() error {
	return replica.ErrNoReplica.Errorf("the replica of partition %d on this node was closed", r.id)
}

// ID returns the partition of the replica.
func (r *Replica) ID() topology.PartitionID { return r.id }

// Err returns the reason why the replica cannot serve, or nil.
func (r *Replica) Err() error {
	if err := r.state.Load().err; err != nil {
		return err
	}
	return r.store.Err()
}

// LastBarrier returns the newest applied barrier, or the zero Epoch.
func (r *Replica) LastBarrier() topology.Epoch { return r.state.Load().lastBarrier }

// WaitBarrier waits until a barrier numbered epochNumber or higher is applied.
func (r *Replica) WaitBarrier(ctx context.Context, epochNumber uint64) error {
	for {
		state := r.state.Load()
		if err := r.Err(); err != nil || state.lastBarrier.Number >= epochNumber {
			return err
		}
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return ErrBarrierMissing.Errorf("partition %d has reached epoch %d, not %d: %w",
				r.id, state.lastBarrier.Number, epochNumber, ctx.Err())
		}
	}
}

// IsOverloaded reports that checkpoints are behind, so new writes should wait.
func (r *Replica) IsOverloaded() bool { return r.store.Overloaded() }
