package rulestest

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/partition/selection"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// StoreDeleter implements recording.Deleter as partitions do. Observe, unless it is nil, runs before each call and can fail it.
type StoreDeleter struct {
	*Fixture
	Observe func() error
}

func (d StoreDeleter) visitStores(visit func(*store.Store)) error {
	if d.Observe != nil {
		if err := d.Observe(); err != nil {
			return err
		}
	}
	var err error
	for id, target := range d.Stores {
		if d.DownPartitions[topology.PartitionID(id)] {
			err = ingest.ErrUnavailable.Errorf("partition %d is down", id)
		} else {
			visit(target)
		}
	}
	d.DeletionCount.Add(1)
	return err
}

func (d StoreDeleter) DeleteSeries(ctx context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	matcherSets = tenant.FromContext(ctx).QualifyMatchers(matcherSets)
	return d.visitStores(func(target *store.Store) { target.DeleteSeries(matcherSets, minTime, maxTime) })
}

func (d StoreDeleter) BeginDeletion(ctx context.Context, id uint64, pendingFrom int64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	matcherSets = tenant.FromContext(ctx).QualifyMatchers(matcherSets)
	return d.visitStores(func(target *store.Store) {
		if target.BeginDeletion(id, matcherSets, max(minTime, pendingFrom), maxTime) {
			target.DeleteSeries(matcherSets, minTime, min(maxTime, pendingFrom-1))
		}
	})
}

// AdmitDeletion admits all, since the stores of a Fixture take no regular checkpoints.
func (d StoreDeleter) AdmitDeletion(context.Context) error { return nil }

func (d StoreDeleter) BeginDeletions(_ context.Context, deletions []ingest.TenantDeletion) (partialIDs []uint64, _ error) {
	err := d.visitStores(func(target *store.Store) {
		tracker := d.getTracker(target)
		for _, deletion := range deletions {
			if tracker.BeginDeletion(deletion.QualifyMatchers(), d.GetPublished().GetSettledTime()); tracker.Arrivals.IsPartial(deletion.ID) {
				partialIDs = append(partialIDs, deletion.ID)
			}
		}
	})
	return partialIDs, err
}

// ScheduleSavepoints advances the clock when its result is called.
func (d StoreDeleter) ScheduleSavepoints(context.Context) (waitSavepoints func()) {
	return func() {
		d.AdvanceLogClocks(selection.SavepointDelay)
		d.visitTrackers(func(tracker *selection.Tracker) { tracker.AdvanceClock(d.Clock.Load(), true) })
		d.AdvanceLogClocks(selection.MinReplyDelay - selection.SavepointDelay)
	}
}

func (d StoreDeleter) FinishDeletion(ctx context.Context, id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return d.visitStores(func(target *store.Store) {
		d.getTracker(target).FinishDeletion(id, store.SampleRange{IDs: target.MatchSeries(tenant.FromContext(ctx).QualifyMatchers(matcherSets)), MinTime: minTime, MaxTime: maxTime})
	})
}

// SweepDeletions only counts the call, since a Fixture loses no document.
func (d StoreDeleter) SweepDeletions(context.Context, uint64, []uint64) error {
	return d.visitStores(func(*store.Store) {})
}

func (f *Fixture) getTracker(target *store.Store) *selection.Tracker {
	created := &selection.Tracker{Store: target}
	created.Arrivals.Enable()
	tracker, _ := f.trackers.LoadOrStore(target, created)
	return tracker.(*selection.Tracker)
}

// SendSample saves a client's sample as the leader of its partition does. It returns store.Retry if that partition is down.
func (f *Fixture) SendSample(set labels.Labels, timestamp int64, value float64) store.Outcome {
	return f.SendSampleWithFlags(set, timestamp, value, 0)
}

// SendSampleWithFlags is SendSample with the flags of store.Store.Append.
func (f *Fixture) SendSampleWithFlags(set labels.Labels, timestamp int64, value float64, flags store.Flags) store.Outcome {
	if f.DownPartitions[f.Cluster.Map.PartitionOfLabels(set)] {
		return store.Retry
	}
	tracker, now := f.getTracker(f.Stores[f.Cluster.Map.PartitionOfLabels(set)]), f.Clock.Load()
	if tracker.IsClockBehind(now) {
		tracker.AdvanceClock(now, false)
	}
	outcomes := []store.Outcome{f.AppendWithFlags(set, timestamp, value, flags)}
	_, id := f.CreateSeries(f.Tenant, set)
	tracker.ObserveWrite(selection.Write{IDs: []store.SeriesID{id}, Timestamps: []int64{timestamp}, Outcomes: outcomes})
	return outcomes[0]
}

func (f *Fixture) visitTrackers(visit func(*selection.Tracker)) {
	for id, target := range f.Stores {
		if !f.DownPartitions[topology.PartitionID(id)] {
			visit(f.getTracker(target))
		}
	}
}

// AdvanceLogClocks advances the clock by a multiple of 5 s, with a barrier's clock for each 5 s in the partitions that are up.
func (f *Fixture) AdvanceLogClocks(milliseconds int64) {
	for ; milliseconds > 0; milliseconds -= 5000 {
		now := f.Clock.Add(5000)
		f.visitTrackers(func(tracker *selection.Tracker) { tracker.ApplyBarrier(now) })
	}
}

// CheckpointPartition reopens a partition, and returns a function that takes it back to this state by a forced recovery.
func (f *Fixture) CheckpointPartition(index int) (recoverPartition func()) {
	var encoder wire.Encoder
	f.getTracker(f.Stores[index]).Encode(&encoder)
	f.getTracker(f.Stores[index]).Arrivals.Encode(&encoder)
	decodeTracker := func() {
		tracker, decoder := f.getTracker(f.Stores[index]), wire.NewDecoder(encoder.Bytes)
		tracker.Decode(decoder)
		tracker.Arrivals.Decode(decoder)
	}
	f.ReopenPartition(index)
	decodeTracker()
	return func() {
		f.RecoverPartition(index)
		decodeTracker()
		f.getTracker(f.Stores[index]).ObserveLoss()
		f.Cluster.Map.RecoveryGeneration++
	}
}

// HasSample reports whether a sample is stored, whatever the watermark.
func (f *Fixture) HasSample(set labels.Labels, timestamp int64) bool {
	target, id := f.CreateSeries(f.Tenant, set)
	return target.HasSample(id, timestamp, timestamp)
}
