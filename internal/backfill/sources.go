package backfill

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/backup"
)

// tenantLabel is the label of meta.json with the tenant of Mimir or Cortex.
const tenantLabel = "__org_id__"

// shardLabels are those of meta.json that divide the blocks of one tenant.
var shardLabels = []string{"__compactor_shard_id__", "__ingester_id__", "__shard_id__", "__out_of_order__"}

// source is the server or the tenant that has written some blocks.
type source struct {
	// name is the labels of meta.json or, if isLabeled is false, the directory of the blocks.
	name      string
	isLabeled bool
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

// seriesExtent is the time range of one series in one source.
type seriesExtent struct {
	sourceName       string
	minTime, maxTime int64
}

// checkOverlaps fails if two sources have different samples of one series in one time range. In copies of
// the same samples, such as a snapshot and its data directory, each starts with a timestamp of the other.
func checkOverlaps(ctx context.Context, units []unit, progress *backup.Progress) error {
	units = slices.DeleteFunc(slices.Clone(units), func(candidate unit) bool { return candidate.source.name == "" })
	if !slices.ContainsFunc(units, func(other unit) bool { return other.source.name != units[0].source.name }) {
		return nil
	}
	progress.StartStage("comparing the sources", 2*int64(len(units)))
	extents := map[uint64][]seriesExtent{}
	err := readUnits(ctx, units, progress, func(from source, series backup.Series) error {
		hash, added := series.Labels.Hash(), seriesExtent{from.name, slices.Min(series.Timestamps), slices.Max(series.Timestamps)}
		for index, known := range extents[hash] {
			if known.sourceName == from.name {
				extents[hash][index] = seriesExtent{from.name, min(known.minTime, added.minTime), max(known.maxTime, added.maxTime)}
				return nil
			}
		}
		extents[hash] = append(extents[hash], added)
		return nil
	})
	expected := listExpectedSamples(extents)
	if err != nil || len(expected) == 0 {
		return err
	}
	names := map[uint64]labels.Labels{}
	err = readUnits(ctx, units, progress, func(from source, series backup.Series) error {
		if hash := series.Labels.Hash(); len(expected[hash]) > 0 {
			names[hash], expected[hash] = series.Labels.Copy(), slices.DeleteFunc(expected[hash], func(sample expectedSample) bool {
				return sample.sourceName == from.name && slices.Contains(series.Timestamps, sample.start.minTime)
			})
		}
		return nil
	})
	for hash, missing := range expected {
		if err == nil && len(missing) > 0 {
			return backup.NewMergeError(missing[0].sourceName, missing[0].start.sourceName,
				fmt.Sprintf("they have different samples of %s at %s", names[hash], time.UnixMilli(missing[0].start.minTime).UTC().Format(time.RFC3339)))
		}
	}
	return err
}

// expectedSample is the first sample of start, which is within the extent of the series in the source sourceName.
type expectedSample struct {
	sourceName string
	start      seriesExtent
}

func listExpectedSamples(extents map[uint64][]seriesExtent) map[uint64][]expectedSample {
	expected := map[uint64][]expectedSample{}
	for hash, all := range extents {
		for _, outer := range all {
			for _, inner := range all {
				if inner.minTime > outer.minTime && inner.minTime <= outer.maxTime {
					expected[hash] = append(expected[hash], expectedSample{outer.sourceName, inner})
				}
			}
		}
	}
	return expected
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
