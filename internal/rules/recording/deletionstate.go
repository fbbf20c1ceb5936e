package recording

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// The steps through the watermark of a deletion read its samples, and later steps do not, as in Prometheus. An
// unstored point exists only as its expression, so those samples stay until the first are stored, and the
// others are not stored until the samples are gone. Any node can take a deletion through its states:
//
//	committed -> HasBegun (every partition has selected its samples) -> IsDue -> applied
//
// One that IsDirect goes from committed to applied.

const (
	deletionsKey = "pending-deletions"
	// maxPendingDeletions and maxPendingBytes, of their selectors, bound those of one tenant. Its direct ones count separately.
	maxPendingDeletions = 128
	maxDirectDeletions  = 1024
	maxPendingBytes     = 2 << 20
	// maxHoldDuration bounds, in milliseconds, how long a deletion keeps unstored the settled steps that cannot read it. It can wait for a rule that never succeeds.
	maxHoldDuration = 2 * maxStoreRange
	// resultLifetime is how long, in milliseconds, a repeated call gets the result of an applied deletion.
	resultLifetime = 900_000
)

// Deletion selects the samples from MinTime to MaxTime, inclusive, that were saved before CommittedAt; see package selection. Backups hold it as JSON.
type Deletion struct {
	ID uint64 `json:"id"`
	// Tenant is empty for tenant.Anonymous, and in a backup. It needs topology.ClusterVersion5.
	Tenant    string   `json:"tenant,omitempty"`
	Selectors []string `json:"selectors"`
	MinTime   int64    `json:"minTime"`
	MaxTime   int64    `json:"maxTime"`
	// The samples before PendingFrom are removed when it begins.
	PendingFrom int64 `json:"pendingFrom"`
	// CommittedAt is the clock at its first call.
	CommittedAt int64 `json:"committedAt,omitempty"`
	// Watermark can rise until HasBegun, unless IsRestored.
	Watermark  int64 `json:"watermark"`
	HasBegun   bool  `json:"hasBegun,omitempty"`
	IsDue      bool  `json:"isDue,omitempty"`
	IsRestored bool  `json:"isRestored,omitempty"`
	// IsDirect is set if no unstored step depends on its samples, which are all removed when it begins. It needs topology.ClusterVersion6.
	IsDirect bool `json:"isDirect,omitempty"`
	// NewestTime, unless it is 0, is the newest sample of a restored deletion. It selects no later one, which a sender has written.
	NewestTime int64 `json:"newestTime,omitempty"`
	// UnconfirmedBy, unless it is 0, is the Restore.ID whose ConfirmDeletion it waits for. It needs topology.ClusterVersion5.
	UnconfirmedBy int64 `json:"unconfirmedBy,omitempty"`
	// KeepsID is set for a restored deletion that installed partitions have begun already. It needs topology.ClusterVersion5.
	KeepsID bool `json:"keepsId,omitempty"`
	// IsPartlyInstalled, only in the argument of RestoreDeletion, means that other partitions have yet to begin one with KeepsID.
	IsPartlyInstalled bool `json:"isPartlyInstalled,omitempty"`
	// HeldUntil is the clock from which later steps that cannot read it are stored. It is 0 until its own steps can be stored.
	HeldUntil int64 `json:"heldUntil,omitempty"`
	// ErasesTiles is set by a call with immediate=true. It needs topology.ClusterVersion8.
	ErasesTiles bool `json:"erasesTiles,omitempty"`
	// PartialEnd, unless it is 0, means that a partition has spared selected samples, and is the end of a new call that removes them. It needs topology.ClusterVersion8.
	PartialEnd int64 `json:"partialEnd,omitempty"`
}

// isInTransit reports that only some partitions may have applied the last command of a deletion that has two.
func (d Deletion) isInTransit() bool { return !d.IsDirect && (!d.HasBegun || d.IsDue) }

// getKey is equal for a call and its repetitions.
func (d Deletion) getKey() string {
	return fmt.Sprintf("%x", xxh3.HashString128(fmt.Sprintf("%s%q %d %d", d.Tenant, d.Selectors, d.MinTime, d.MaxTime)).Bytes())
}

// deletionState is the document deletionsKey. It needs topology.ClusterVersion3.
// All tenants share it, because a partition has one sequence of IDs.
type deletionState struct {
	// Pending ascends by ID.
	Pending []Deletion `json:"pending,omitempty"`
	LastID  uint64     `json:"lastId"`
	// Results holds, by Deletion.getKey, the clock at which deletions were applied that no call has reported yet.
	Results map[string]int64 `json:"results,omitempty"`
	// Unreported holds the deletions of Results, as far as maxPendingBytes allows, for repairDeletions and backups.
	// It needs topology.ClusterVersion7, and a restored one topology.ClusterVersion8.
	Unreported []Deletion `json:"unreported,omitempty"`
	// PartialEnds holds the Deletion.PartialEnd of those of Results that have one.
	PartialEnds map[string]int64 `json:"partialEnds,omitempty"`
	// FailedCalls, and ReportTimes, the clock at the newest replies with status 204, have the same keys. Both need topology.ClusterVersion6.
	FailedCalls map[string]failedCall `json:"failedCalls,omitempty"`
	ReportTimes map[string]int64      `json:"reportTimes,omitempty"`
	// TileEpochs holds, by Deletion.Tenant, the first epoch without the samples of its last deletion with ErasesTiles.
	TileEpochs map[string]uint64 `json:"tileEpochs,omitempty"`
	// The steps after the boundaries of an epoch before BoundaryEpoch may have lost their inputs.
	BoundaryEpoch uint64 `json:"boundaryEpoch"`
	// Epochs before AppliedEpoch may show the samples of a deletion that is no longer pending, or lack those of a finished restore.
	AppliedEpoch uint64 `json:"appliedEpoch"`
	// Adoption, of tenant.Anonymous, and TenantAdoptions, by Deletion.Tenant, change in one commit with Pending.
	Adoption        Adoption            `json:"adoption,omitzero"`
	TenantAdoptions map[string]Adoption `json:"tenantAdoptions,omitempty"`
	// RecoveryGeneration is that of the topology.Map at the last repairDeletions.
	RecoveryGeneration uint64 `json:"recoveryGeneration,omitempty"`
}

func (s *deletionState) getAdoption(id tenant.ID) Adoption {
	if id == tenant.Anonymous {
		return s.Adoption
	}
	return s.TenantAdoptions[id.String()]
}

func (s *deletionState) setAdoption(id tenant.ID, adoption Adoption) {
	switch {
	case id == tenant.Anonymous:
		s.Adoption = adoption
	case adoption == Adoption{}:
		delete(s.TenantAdoptions, id.String())
	case s.TenantAdoptions == nil:
		s.TenantAdoptions = map[string]Adoption{id.String(): adoption}
	default:
		s.TenantAdoptions[id.String()] = adoption
	}
}

// listPending is listUnapplied without the direct deletions, which concern no rule.
func (s *deletionState) listPending(id tenant.ID) []Deletion {
	return slices.DeleteFunc(s.listUnapplied(id), func(pending Deletion) bool { return pending.IsDirect })
}

// listUnapplied returns copies of the deletions of one tenant, without their Tenant.
func (s *deletionState) listUnapplied(id tenant.ID) (listed []Deletion) {
	for _, pending := range s.Pending {
		if pending.Tenant == id.GetLabelValue() {
			pending.Tenant = ""
			listed = append(listed, pending)
		}
	}
	return listed
}

func (s *deletionState) findPending(key string) *Deletion {
	for i := range s.Pending {
		if s.Pending[i].getKey() == key {
			return &s.Pending[i]
		}
	}
	return nil
}

func (s *deletionState) hasResult(key string, now int64) bool {
	appliedAt, found := s.Results[key]
	return found && now < appliedAt+resultLifetime
}

// isCommitted reports that a call with key repeats a known deletion.
func (s *deletionState) isCommitted(key string, now int64) bool {
	return s.findPending(key) != nil || s.hasResult(key, now)
}

// addDeletion commits added, whose PendingFrom follows from the boundaries of an epoch, unless it repeats a known deletion.
// It ends no wait for a restore, since that deletion still selects the samples of senders.
func (s *deletionState) addDeletion(added Deletion, epochNumber uint64, now int64) error {
	if !s.isCommitted(added.getKey(), now) {
		return s.appendDeletion(added, epochNumber)
	}
	for index := range s.Pending {
		if joined := &s.Pending[index]; added.IsDue && joined.UnconfirmedBy == 0 && joined.getKey() == added.getKey() {
			joined.IsDue, joined.ErasesTiles, s.BoundaryEpoch = true, added.ErasesTiles, max(s.BoundaryEpoch, epochNumber)
		}
	}
	return nil
}

// appendDeletion commits added as a new deletion.
func (s *deletionState) appendDeletion(added Deletion, epochNumber uint64) error {
	// Epoch numbers also rise if a forced recovery loses LastID.
	if !added.KeepsID {
		added.ID = max(s.LastID+1, epochNumber)
	}
	s.LastID, s.Pending = max(s.LastID, added.ID), append(s.Pending, added)
	slices.SortStableFunc(s.Pending, func(a, b Deletion) int { return cmp.Compare(a.ID, b.ID) })
	count, size, maxCount := 0, 0, maxDirectDeletions
	if !added.IsDirect {
		s.BoundaryEpoch, maxCount = max(s.BoundaryEpoch, epochNumber), maxPendingDeletions
	}
	for _, pending := range s.Pending {
		if pending.Tenant == added.Tenant && pending.IsDirect == added.IsDirect {
			count, size = count+1, size+len(strings.Join(pending.Selectors, ""))
		}
	}
	if count == 1 && size > maxPendingBytes {
		return errDeletionTooLarge.Errorf("the selectors of the deletion have %d bytes, the limit is %d; divide them among several calls", size, maxPendingBytes)
	} else if count > maxCount || size > maxPendingBytes {
		return ErrDeletionPending.Errorf("nothing is deleted: %d deletions are pending, and the limits are %d and %d bytes of selectors; retry later", count-1, maxCount, maxPendingBytes)
	}
	return nil
}

// appendRestored commits a deletion of a backup. If this cluster has used a later ID, the partitions that
// were not installed would ignore the source's. They get a second deletion, which the restore confirms instead.
func (s *deletionState) appendRestored(restored Deletion, epochNumber uint64) error {
	needsNewID := restored.KeepsID && restored.IsPartlyInstalled && restored.ID <= s.LastID
	if restored.IsPartlyInstalled = false; needsNewID {
		installed := restored
		installed.HasBegun, installed.UnconfirmedBy, restored.KeepsID = true, 0, false
		if err := s.appendDeletion(installed, epochNumber); err != nil {
			return err
		}
	}
	return s.appendDeletion(restored, epochNumber)
}

// addWithUnreadPart is addDeletion. If the limits allow it, a new deletion follows one of unreadSelectors, which waits for nothing.
func (s *deletionState) addWithUnreadPart(added Deletion, unreadSelectors []string, epochNumber uint64, now int64) error {
	if len(unreadSelectors) > 0 && !added.IsDue && !s.isCommitted(added.getKey(), now) {
		next, unread := *s, added
		unread.Selectors, unread.PendingFrom, unread.IsDue = unreadSelectors, math.MaxInt64, true
		delete(s.Results, unread.getKey())
		if next.addDeletion(unread, epochNumber, now) == nil && next.addDeletion(added, epochNumber, now) == nil {
			*s = next
			return nil
		}
	}
	return s.addDeletion(added, epochNumber, now)
}

// deletionProgress is what one node has done for the pending deletions, by their IDs.
type deletionProgress struct {
	begun, partial, storable, due, applied []uint64
	// epoch shows the effects of all.
	epoch topology.Epoch
	// keepsUnreported allows deletionState.Unreported, and keepsRestored the restored deletions in it.
	keepsUnreported, keepsRestored bool
}

// addProgress moves no deletion back, since other nodes can have gone further.
func (s *deletionState) addProgress(progress deletionProgress, now int64) {
	results := map[string]int64{}
	for key, appliedAt := range s.Results {
		if s.hasResult(key, now) {
			results[key] = appliedAt
		}
	}
	s.pruneUnreported(now)
	s.markPartial(progress.partial)
	unreported := s.Unreported
	for i := range s.Pending {
		pending := &s.Pending[i]
		if !pending.HasBegun && slices.Contains(progress.begun, pending.ID) {
			if pending.HasBegun = true; !pending.IsRestored {
				pending.Watermark = progress.epoch.Watermark
			}
		}
		if pending.HeldUntil == 0 && slices.Contains(progress.storable, pending.ID) {
			pending.HeldUntil = now + maxHoldDuration
		}
		isApplied := slices.Contains(progress.applied, pending.ID)
		if isApplied {
			s.setPartialEnd(*pending)
			s.raiseTileEpoch(*pending, progress.epoch.Number)
			if results[pending.getKey()] = now; progress.keepsUnreported && (!pending.IsRestored || progress.keepsRestored) {
				unreported = append(unreported, *pending)
			}
		}
		if pending.IsDirect {
			continue
		} else if isApplied || slices.Contains(progress.due, pending.ID) {
			pending.IsDue, s.BoundaryEpoch = true, max(s.BoundaryEpoch, progress.epoch.Number)
		}
		if isApplied {
			s.AppliedEpoch = max(s.AppliedEpoch, progress.epoch.Number)
		}
	}
	s.Results, s.Pending = results, slices.DeleteFunc(s.Pending, func(pending Deletion) bool { return slices.Contains(progress.applied, pending.ID) })
	s.Unreported = unreported
	s.pruneUnreported(now)
}

// markPartial takes the partialIDs of Deleter.BeginDeletions.
func (s *deletionState) markPartial(ids []uint64) {
	mark := func(deletion *Deletion) (isMarked bool) {
		if isMarked = slices.Contains(ids, deletion.ID); isMarked {
			deletion.PartialEnd = min(deletion.CommittedAt, deletion.MaxTime+1) // The new call must have another key.
		}
		return isMarked
	}
	for index := range s.Pending {
		mark(&s.Pending[index])
	}
	for index := range s.Unreported {
		if mark(&s.Unreported[index]) {
			s.setPartialEnd(s.Unreported[index])
		}
	}
}

func (s *deletionState) raiseTileEpoch(applied Deletion, epochNumber uint64) {
	if applied.ErasesTiles {
		if s.TileEpochs == nil {
			s.TileEpochs = map[string]uint64{}
		}
		s.TileEpochs[applied.Tenant] = max(s.TileEpochs[applied.Tenant], epochNumber)
	}
}

func (s *deletionState) setPartialEnd(applied Deletion) {
	if delete(s.PartialEnds, applied.getKey()); applied.PartialEnd != 0 {
		if s.PartialEnds == nil {
			s.PartialEnds = map[string]int64{}
		}
		s.PartialEnds[applied.getKey()] = applied.PartialEnd
	}
}

// pruneUnreported keeps the deletions that have a result, the oldest first, within maxPendingBytes.
func (s *deletionState) pruneUnreported(now int64) {
	maps.DeleteFunc(s.PartialEnds, func(key string, _ int64) bool { return !s.hasResult(key, now) })
	size := 0
	s.Unreported = slices.DeleteFunc(slices.Clone(s.Unreported), func(applied Deletion) bool {
		if !s.hasResult(applied.getKey(), now) {
			return true
		}
		size += len(strings.Join(applied.Selectors, ""))
		return size > maxPendingBytes
	})
}

// getStoreLimit returns the time through which points that are computed at an epoch may be stored.
func (s *deletionState) getStoreLimit(id tenant.ID, epochNumber uint64, now int64) int64 {
	limit := int64(math.MaxInt64)
	for _, pending := range s.listPending(id) {
		if pending.IsDue {
			return 0
		} else if pending.HeldUntil == 0 || now < pending.HeldUntil {
			limit = min(limit, pending.Watermark)
		}
	}
	if epochNumber < s.AppliedEpoch {
		return 0
	}
	return limit
}
