package rulestest

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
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
	for _, target := range d.Stores {
		visit(target)
	}
	d.DeletionCount.Add(1)
	return nil
}

func (d StoreDeleter) DeleteSeries(_ context.Context, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return d.visitStores(func(target *store.Store) { target.DeleteSeries(matcherSets, minTime, maxTime) })
}

func (d StoreDeleter) BeginDeletion(_ context.Context, id uint64, pendingFrom int64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return d.visitStores(func(target *store.Store) {
		if target.BeginDeletion(id, matcherSets, max(minTime, pendingFrom), maxTime) {
			target.DeleteSeries(matcherSets, minTime, min(maxTime, pendingFrom-1))
		}
	})
}

func (d StoreDeleter) FinishDeletion(_ context.Context, id uint64, matcherSets [][]*labels.Matcher, minTime, maxTime int64) error {
	return d.visitStores(func(target *store.Store) {
		if _, _, _, wasPending := target.FinishDeletion(id); wasPending {
			target.DeleteSeries(matcherSets, minTime, maxTime)
		}
	})
}

// SweepDeletions fails, since a Fixture has no forced recovery.
func (d StoreDeleter) SweepDeletions(context.Context, uint64, []uint64) error {
	return errors.ErrUnsupported
}
