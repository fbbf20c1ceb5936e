package backfill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/backup"
	"panedb/internal/partition/pair"
)

// tenantLabel is the label of meta.json with the tenant of Mimir or Cortex.
const tenantLabel = "__org_id__"

// shardLabels are those of meta.json that divide the blocks of one tenant.
var shardLabels = []string{"__compactor_shard_id__", "__ingester_id__", "__shard_id__", "__out_of_order__"}

// source is the server or the tenant that has written some blocks, or a text file.
type source struct {
	// name is the labels of meta.json or, if isLabeled is false, the directory of the blocks or the path of the file.
	name              string
	isLabeled, isText bool
	// tenantName is the value of tenantLabel.
	tenantName string
	// addedLabels is given to each series that lacks them.
	addedLabels map[string]string
}

func newSource(directory string, blockLabels, externalLabels map[string]string) source {
	builder := labels.NewBuilder(labels.FromMap(blockLabels)).Del(shardLabels...)
	created := source{name: directory, tenantName: blockLabels[tenantLabel], isLabeled: !builder.Labels().IsEmpty()}
	if created.isLabeled {
		created.name = builder.Labels().String()
	}
	created.addedLabels = builder.Del(tenantLabel).Labels().Map()
	maps.Copy(created.addedLabels, externalLabels)
	return created
}

// checkSources fails if two sources of units would merge. It returns the names of the labeled sources by their added labels.
func checkSources(ctx context.Context, units []unit, progress *backup.Progress) (map[string]string, error) {
	names := map[string]string{}
	for _, next := range units {
		if !next.source.isLabeled {
			continue
		}
		added := labels.FromMap(next.source.addedLabels).WithoutEmpty().String()
		if other := names[added]; other != "" && other != next.source.name {
			return nil, backup.NewMergeError(other, next.source.name, "the series of both get the labels "+added)
		}
		names[added] = next.source.name
	}
	return names, checkOverlaps(ctx, units, progress)
}

// comparedSampleCount samples of each source are compared, from the start of an overlap on.
const comparedSampleCount = 16

// seriesExtent is the time range of one series in one source.
type seriesExtent struct {
	sourceName       string
	isText           bool
	minTime, maxTime int64
}

// checkOverlaps fails if two sources have different samples of one series in one time range. In copies of
// the same samples, such as a snapshot and its data directory, each starts with a timestamp of the other.
func checkOverlaps(ctx context.Context, units []unit, progress *backup.Progress) error {
	if !slices.ContainsFunc(units, func(other unit) bool { return other.source.name != units[0].source.name }) {
		return nil
	}
	progress.StartStage("comparing the sources", 2*int64(len(units)))
	extents := map[uint64][]seriesExtent{}
	err := readUnits(ctx, units, progress, func(from source, series backup.Series) error {
		hash, added := series.Labels.Hash(), seriesExtent{from.name, from.isText, slices.Min(series.Timestamps), slices.Max(series.Timestamps)}
		for index, known := range extents[hash] {
			if known.sourceName == from.name {
				extents[hash][index] = seriesExtent{from.name, from.isText, min(known.minTime, added.minTime), max(known.maxTime, added.maxTime)}
				return nil
			}
		}
		extents[hash] = append(extents[hash], added)
		return nil
	})
	overlaps := listOverlaps(extents)
	if err != nil || len(overlaps) == 0 {
		return err
	}
	names := map[uint64]labels.Labels{}
	err = readUnits(ctx, units, progress, func(from source, series backup.Series) error {
		hash := series.Labels.Hash()
		for index := range overlaps[hash] {
			names[hash] = series.Labels.Copy()
			overlaps[hash][index].addTimestamps(from.name, series.Timestamps)
		}
		return nil
	})
	for hash, all := range overlaps {
		if index := slices.IndexFunc(all, overlap.isMerge); err == nil && index >= 0 {
			return backup.NewMergeError(all[index].outer.sourceName, all[index].inner.sourceName,
				fmt.Sprintf("they have different samples of %s at %s", names[hash], time.UnixMilli(all[index].inner.minTime).UTC().Format(time.RFC3339)))
		}
	}
	return err
}

// overlap is a series that starts in one source within its extent in another.
type overlap struct {
	outer, inner seriesExtent
	// These are the first comparedSampleCount timestamps from inner.minTime on.
	outerTimes, innerTimes []int64
}

func (o *overlap) addTimestamps(sourceName string, timestamps []int64) {
	kept := &o.innerTimes
	if sourceName == o.outer.sourceName {
		kept = &o.outerTimes
	} else if sourceName != o.inner.sourceName {
		return
	}
	for _, timestamp := range timestamps {
		if index, isKept := slices.BinarySearch(*kept, timestamp); !isKept && timestamp >= o.inner.minTime && index < comparedSampleCount {
			*kept = slices.Insert((*kept)[:min(len(*kept), comparedSampleCount-1)], index, timestamp)
		}
	}
}

// isMerge allows a text file to fill the gaps of another source, since its author can divide the samples in any way.
func (o overlap) isMerge() bool {
	if o.outer.isText || o.inner.isText {
		return len(pair.ListInterleavedScrapes(o.innerTimes, o.outerTimes)) > 0
	}
	return !slices.Contains(o.outerTimes, o.inner.minTime)
}

func listOverlaps(extents map[uint64][]seriesExtent) map[uint64][]overlap {
	overlaps := map[uint64][]overlap{}
	for hash, all := range extents {
		for _, outer := range all {
			for _, inner := range all {
				if inner.minTime > outer.minTime && inner.minTime <= outer.maxTime {
					overlaps[hash] = append(overlaps[hash], overlap{outer: outer, inner: inner})
				}
			}
		}
	}
	return overlaps
}

// readUnits calls visit for each series that has a sample.
func readUnits(ctx context.Context, units []unit, progress *backup.Progress, visit func(source, backup.Series) error) error {
	for _, next := range units {
		err := next.read(func(series backup.Series) error {
			if len(series.Timestamps) == 0 || ctx.Err() != nil {
				return ctx.Err()
			}
			return visit(next.source, series)
		})
		if progress.Done.Add(1); err != nil {
			return err
		}
	}
	return nil
}
