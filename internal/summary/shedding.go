package summary

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/tenant"
	"panedb/internal/work"
)

// A rescan computes steps again that an earlier refresh has computed, because their tiles did not fit in memory. A cold
// start has almost none, and ends by itself. An overload by rescans does not, so the owner then refuses the most
// expensive ones at once (journal/lasting-overload.md).
const (
	// A scan is a rescan from minRescanAge after the first of its summary, until maxRescanAge after the last request.
	minRescanAge, maxRescanAge = 4 * time.Second, 2 * time.Minute
	// Shedding begins once rescans have been most of a busy readQueue for overloadDuration without a break.
	// No single burst lasts that long, since the readQueue admits no longer wait.
	overloadDuration = maxSharedDelay
	// After each sheddingInterval, the admitted share of their cost falls if the readQueue was busy
	// for over maxBusyShare of it, and rises under minBusyShare.
	sheddingInterval           = 2 * time.Second
	minBusyShare, maxBusyShare = 0.25, 0.5
	shareDecrease              = 0.6
	shareIncrease              = 1.08
	minAdmittedShare           = 1.0 / 64
	// maxScanRecordCount bounds the memory of a shedder to about 8 MiB.
	maxScanRecordCount = 1 << 16
)

// errShed refuses a rescan.
var errShed = work.ErrOverloaded.Errorf("repeated queries exceed the cluster's capacity, and this is one of the most expensive; raise --summary-memory, add nodes, or refresh it less often")

// scanRecord describes the recent scans of one summary on one grid, whose steps lie from minTime through maxTime.
type scanRecord struct {
	tenant                tenant.ID
	minTime, maxTime      int64
	cost                  time.Duration
	servedAt, requestedAt time.Time
	isRescanned           bool
}

// shedder chooses the rescans to refuse. The zero value refuses none. readQueue.mutex guards it.
type shedder struct {
	records map[Key]*scanRecord
	// overloadedAt is the start of the present overload, or zero.
	overloadedAt time.Time
	// busyTime is a part of the time since adjustedAt.
	adjustedAt time.Time
	busyTime   time.Duration
	// While admittedShare is not 0, the rescans after their tenant's lastAdmitted are refused.
	admittedShare float64
	lastAdmitted  map[tenant.ID]scanRank
}

// scanRank orders rescans by cost. Its Key makes the choice among equal ones stable.
type scanRank struct {
	cost time.Duration
	Key
}

func compareRanks(a, b scanRank) int {
	return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(a.Fingerprint, b.Fingerprint))
}

func (r *fillRequest) getKey() Key {
	return Key{r.fingerprint, cell.Grid{PaneWidth: r.usage.PaneWidth, Phase: r.usage.Phase}}
}

// recordRequest reports whether request is a rescan.
func (s *shedder) recordRequest(request *fillRequest) (isRescan bool) {
	record, steps := s.records[request.getKey()], request.usage.Steps
	if record == nil || time.Since(record.servedAt) < minRescanAge {
		return false
	}
	// The next refresh of an instant query asks for a slightly later step. The consecutive ranges of an export may share one.
	isLater := steps.Start >= record.maxTime && steps.End() > record.maxTime+maxRescanAge.Milliseconds()
	if isLater || steps.End() <= record.minTime && steps.Start < record.minTime {
		return false
	}
	record.minTime, record.maxTime, record.requestedAt = steps.Start, steps.End(), time.Now()
	// Estimates change with every sample of the index. Following them would refuse other panels each time.
	if !record.isRescanned || request.cost > 2*record.cost || request.cost < record.cost/2 {
		record.isRescanned, record.cost = true, request.cost
	}
	return true
}

// recordScan is called after a scan that was not a rescan.
func (s *shedder) recordScan(id tenant.ID, key Key, steps matrix.Steps) {
	if s.records == nil {
		s.records = map[Key]*scanRecord{}
	}
	if record := s.records[key]; record != nil {
		record.minTime, record.maxTime, record.requestedAt = min(record.minTime, steps.Start), max(record.maxTime, steps.End()), time.Now()
	} else if len(s.records) < maxScanRecordCount {
		s.records[key] = &scanRecord{tenant: id, minTime: steps.Start, maxTime: steps.End(), servedAt: time.Now(), requestedAt: time.Now()}
	}
}

func (s *shedder) isRefused(key Key) bool {
	record := s.records[key]
	if s.admittedShare == 0 || record == nil || !record.isRescanned {
		return false
	}
	last, isRanked := s.lastAdmitted[record.tenant]
	return isRanked && compareRanks(scanRank{record.cost, key}, last) > 0
}

// addTime records the state of the readQueue during the last elapsed.
func (s *shedder) addTime(elapsed time.Duration, isBusy, hasMostlyRescans bool) {
	if isBusy {
		s.busyTime += elapsed
	}
	if !isBusy || !hasMostlyRescans {
		s.overloadedAt = time.Time{}
	} else if s.overloadedAt.IsZero() {
		s.overloadedAt = time.Now().Add(-elapsed)
	}
}

// adjustShare does nothing before the end of a sheddingInterval. It reports whether further rescans are now refused.
func (s *shedder) adjustShare() (hasDecreased bool) {
	elapsed := time.Since(s.adjustedAt)
	if elapsed < sheddingInterval {
		return false
	}
	busyShare := s.busyTime.Seconds() / elapsed.Seconds()
	s.adjustedAt, s.busyTime = time.Now(), 0
	maps.DeleteFunc(s.records, func(_ Key, record *scanRecord) bool { return time.Since(record.requestedAt) > maxRescanAge })
	isOverloaded := !s.overloadedAt.IsZero() && time.Since(s.overloadedAt) >= overloadDuration
	switch {
	case s.admittedShare == 0 && !isOverloaded:
		return false
	case busyShare > maxBusyShare:
		s.admittedShare, hasDecreased = max(shareDecrease*cmp.Or(s.admittedShare, 1), minAdmittedShare), true
	case busyShare < minBusyShare:
		s.admittedShare *= math.Pow(shareIncrease, elapsed.Seconds()/sheddingInterval.Seconds())
	}
	if s.admittedShare >= 1 {
		s.admittedShare = 0
	} else {
		s.lastAdmitted = s.findLastAdmitted()
	}
	return hasDecreased
}

// findLastAdmitted returns, by tenant, the rank through which the rescans of all have admittedShare of their cost.
// Tenants get equal parts of that, and leave to the others what they do not need.
func (s *shedder) findLastAdmitted() map[tenant.ID]scanRank {
	type rescan struct {
		scanRank
		tenant tenant.ID
		// cumulativeCost includes the tenant's rescans of lower ranks.
		cumulativeCost time.Duration
	}
	var rescans []rescan
	var totalCost time.Duration
	for key, record := range s.records {
		if record.isRescanned {
			rescans, totalCost = append(rescans, rescan{scanRank: scanRank{record.cost, key}, tenant: record.tenant}), totalCost+record.cost
		}
	}
	slices.SortFunc(rescans, func(a, b rescan) int { return compareRanks(a.scanRank, b.scanRank) })
	tenantCosts, last := map[tenant.ID]time.Duration{}, map[tenant.ID]scanRank{}
	for i, next := range rescans {
		tenantCosts[next.tenant] += next.cost
		rescans[i].cumulativeCost, last[next.tenant] = tenantCosts[next.tenant], scanRank{}
	}
	slices.SortStableFunc(rescans, func(a, b rescan) int { return cmp.Compare(a.cumulativeCost, b.cumulativeCost) })
	remainingCost := time.Duration(s.admittedShare * float64(totalCost))
	for _, next := range rescans {
		if remainingCost -= next.cost; remainingCost < 0 {
			break
		}
		last[next.tenant] = next.scanRank
	}
	return last
}
