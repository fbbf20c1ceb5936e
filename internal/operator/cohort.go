package operator

import (
	"math/bits"
	"slices"

	"panedb/internal/operator/local"
	"panedb/internal/store"
	"panedb/internal/store/runs"
)

// Over a long range most series live for a small part of it. Series with similar lifetimes form a
// cohort, whose shards are evaluated only at the steps that can read their samples.

// minCohortLength, in milliseconds, is about the resolution of the lifetimes that blocks give.
const minCohortLength = 4 * 3600_000

// With fewer than minCohortStepCount steps, the further shards of cohorts cost more than absent points.
const minCohortStepCount = 64

type cohort struct {
	ids      []store.SeriesID
	lifetime local.TimeRange
}

// findLifetimes bounds, within samples, the timestamps of each of ids, which are those of selected.
func findLifetimes(reader *store.Reader, selected runs.List, ids []store.SeriesID, samples local.TimeRange) []local.TimeRange {
	lifetimes := slices.Repeat([]local.TimeRange{local.EmptyRange}, len(ids))
	reader.VisitPresence(selected, samples.MinTime, samples.MaxTime, func(present runs.List, minTime, maxTime int64) {
		position := 0
		for _, run := range present {
			skipCount, _ := slices.BinarySearch(ids[position:], run.Start)
			for position += skipCount; position < len(ids) && ids[position] < run.End; position++ {
				lifetimes[position] = lifetimes[position].Unite(local.TimeRange{MinTime: minTime, MaxTime: maxTime})
			}
		}
	})
	return lifetimes
}

// listCohorts divides the selected series of a family without cached shards. Series with one key stay together.
func (f *family) listCohorts(reader *store.Reader, selected runs.List) []cohort {
	ids, samples := selected.Expand(), f.ages.GetSampleRange(f.allSteps)
	if len(ids) == 0 || samples.GetLength() < 2*minCohortLength || f.countPoints(f.allSteps, samples) < minCohortStepCount {
		return []cohort{{ids, samples}}
	}
	lifetimes := findLifetimes(reader, selected, ids, samples)
	cohorts := groupByLifetime(ids, lifetimes)
	key := f.jobs[0].ShardKey
	if key == nil || len(cohorts) <= 1 {
		return cohorts
	}
	f.sharedWork.addSelection(0, len(ids), getKeyWeight(key))
	numbers, counts := numberKeys(key.HashSeries(reader, ids))
	keyLifetimes := slices.Repeat([]local.TimeRange{local.EmptyRange}, len(counts))
	for position, number := range numbers {
		keyLifetimes[number] = keyLifetimes[number].Unite(lifetimes[position])
	}
	for position, number := range numbers {
		lifetimes[position] = keyLifetimes[number]
	}
	return groupByLifetime(ids, lifetimes)
}

// groupByLifetime returns cohorts that live at most three times as long as any member, or as minCohortLength.
func groupByLifetime(ids []store.SeriesID, lifetimes []local.TimeRange) (cohorts []cohort) {
	indexes, index := map[[2]int64]int{}, 0
	for position, lifetime := range lifetimes {
		if lifetime.IsEmpty() {
			continue
		}
		if position == 0 || lifetime != lifetimes[position-1] {
			level := int64(bits.Len64(uint64(max(lifetime.GetLength(), minCohortLength)))) - 1
			class, found := [2]int64{level, lifetime.MinTime >> level}, false
			if index, found = indexes[class]; !found {
				index, cohorts = len(cohorts), append(cohorts, cohort{lifetime: lifetime})
				indexes[class] = index
			}
			cohorts[index].lifetime = cohorts[index].lifetime.Unite(lifetime)
		}
		cohorts[index].ids = append(cohorts[index].ids, ids[position])
	}
	return cohorts
}

// planCohorts returns the units of a family without cached shards.
func (f *family) planCohorts(partition *Partition, selected runs.List) (units []unit) {
	for _, members := range f.listCohorts(partition.Reader, selected) {
		if steps := f.ages.SelectAffected(f.allSteps, members.lifetime); steps.Count > 0 {
			shards := f.newSharder(f.countPoints(steps, members.lifetime)).splitSeries(partition.Reader, members.ids)
			units = append(units, newUnits(shards, unit{family: f, partition: partition, steps: steps, lifetime: &members.lifetime})...)
		}
	}
	return units
}

// getLifetime bounds the timestamps of the samples that u reads.
func (u *unit) getLifetime() local.TimeRange {
	if u.lifetime == nil {
		return u.family.ages.GetSampleRange(u.steps)
	}
	return *u.lifetime
}
