// Package backfill imports Prometheus blocks and OpenMetrics files into a live cluster.
//
// An import divides its sources into units, and sends each through the replicated write
// path. A repeated sample is ignored there, so any unit can be sent again; a state file
// lists the finished ones only to save time.
package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/errid"
)

// ErrInvalidSource reports a path that is not a readable block or OpenMetrics file.
var ErrInvalidSource = errid.Define("import-source-invalid", errid.Invalid)

// unit is the part of a source that an interrupted import repeats.
type unit struct {
	// key identifies the content, or is empty if that can change. It has no line break.
	key string
	// source is the zero value for a text file, whose labels its author has chosen.
	source source
	// read calls visit for each series. visit does not keep the slices.
	read func(visit func(backup.Series) error) error
}

// Result describes a finished import.
type Result struct {
	// SampleCount excludes the SkippedUnitCount units that an earlier run had finished.
	SampleCount                 int64
	UnitCount, SkippedUnitCount int
}

// Options configure an import.
type Options struct {
	Paths []string
	// StateFile lets an interrupted import resume. It is deleted once every unit has been sent.
	StateFile string
	// ExternalLabels are added to each series that lacks them, as remote write adds Prometheus's.
	ExternalLabels map[string]string
}

// Import saves the samples of options.Paths in a cluster, and returns when they can be queried. If
// the cluster refuses some, it saves the others and returns backup.ErrSamplesRefused.
// Without client.Tenant, a block of Mimir or Cortex keeps its tenant if the cluster has tenants.
func Import(ctx context.Context, client api.Client, options Options, progress *backup.Progress) (result Result, err error) {
	// A wrong address or token fails before the sources are read.
	if _, err := backup.NewUploader(ctx, client, progress); err != nil {
		return result, err
	}
	units, err := listUnits(ctx, options, progress)
	if err != nil {
		return result, err
	}
	unitsByTenant, err := groupByTenant(ctx, client, units)
	if err != nil {
		return result, err
	}
	var refusals []error
	for _, name := range slices.Sorted(maps.Keys(unitsByTenant)) {
		own, stateFile := client, options.StateFile
		if name != client.Tenant {
			own.Tenant, stateFile = name, stateFile+"."+name
		}
		added, err := importUnits(ctx, own, unitsByTenant[name], stateFile, progress)
		result.UnitCount, result.SkippedUnitCount = result.UnitCount+added.UnitCount, result.SkippedUnitCount+added.SkippedUnitCount
		if result.SampleCount += added.SampleCount; err != nil && !errors.Is(err, backup.ErrSamplesRefused) {
			return result, err
		}
		refusals = append(refusals, err)
	}
	return result, errors.Join(refusals...)
}

// groupByTenant returns units by the api.Client.Tenant that imports them.
func groupByTenant(ctx context.Context, client api.Client, units []unit) (map[string][]unit, error) {
	byTenant := map[string][]unit{}
	for _, next := range units {
		name := cmp.Or(client.Tenant, next.source.tenantName)
		byTenant[name] = append(byTenant[name], next)
	}
	for name := range byTenant {
		own := client
		own.Tenant = name
		if err := own.CheckTenant(ctx); errors.Is(err, api.ErrTenantIgnored) && client.Tenant == "" {
			return map[string][]unit{"": units}, nil
		} else if err != nil {
			return nil, err
		}
	}
	return byTenant, nil
}

func importUnits(ctx context.Context, client api.Client, units []unit, stateFile string, progress *backup.Progress) (result Result, err error) {
	uploader, err := backup.NewUploader(ctx, client, progress)
	if err != nil {
		return result, err
	}
	sources, err := checkSources(ctx, units, progress)
	if err == nil {
		err = uploader.Begin(ctx, sources, func(visit func(backup.Series) error) error {
			progress.StartStage("checking the samples", int64(len(units)))
			return readUnits(ctx, units, progress, func(_ source, series backup.Series) error { return visit(series) })
		})
	}
	if err != nil {
		return result, err
	}
	state, err := readState(stateFile, uploader.GetHistoryID())
	if err != nil {
		return result, err
	}
	var refusal error
	oldestTime := int64(math.MaxInt64)
	result.UnitCount = len(units)
	progress.StartStage("importing", int64(len(units)))
	for _, next := range units {
		if earlier, isFinished := state.find(next.key); isFinished {
			result.SkippedUnitCount, oldestTime = result.SkippedUnitCount+1, min(oldestTime, earlier.oldestTime)
		} else {
			upload, err := uploader.Upload(ctx, next.read)
			result.SampleCount, oldestTime = result.SampleCount+upload.SampleCount, min(oldestTime, upload.OldestTime)
			if state.newestTime = max(state.newestTime, upload.NewestTime); err == nil {
				err = state.add(finishedUnit{next.key, upload.OldestTime})
			}
			if err != nil && !errors.Is(err, backup.ErrSamplesRefused) {
				return result, err
			}
			refusal = cmp.Or(refusal, err)
		}
		progress.Done.Add(1)
	}
	if err = uploader.Finish(ctx, oldestTime, state.newestTime); err != nil && !errors.Is(err, backup.ErrSamplesRefused) {
		return result, err
	}
	if refusal = cmp.Or(refusal, err); refusal != nil {
		refusal = fmt.Errorf("the cluster refused some samples and saved the others; for example: %w", refusal)
	}
	return result, errors.Join(refusal, state.remove())
}

// addLabels returns visit for series that get those of added that they lack.
func addLabels(added map[string]string, visit func(backup.Series) error) func(backup.Series) error {
	builder := labels.NewBuilder(labels.EmptyLabels())
	return func(series backup.Series) error {
		builder.Reset(series.Labels)
		for name, value := range added {
			if !series.Labels.Has(name) {
				builder.Set(name, value)
			}
		}
		series.Labels = builder.Labels()
		return visit(series)
	}
}

// listUnits opens every block and parses every file, so that bad input fails before anything is sent.
func listUnits(ctx context.Context, options Options, progress *backup.Progress) (units []unit, err error) {
	progress.StartStage("checking the sources", int64(len(options.Paths)))
	for _, path := range options.Paths {
		info, err := os.Stat(path)
		var found []unit
		switch {
		case err != nil:
		case info.IsDir():
			found, err = listBlockUnits(ctx, path, options.ExternalLabels)
		case info.Mode().IsRegular():
			found, err = listTextUnits(ctx, path, textUnitBytes)
			for index, text := range found {
				found[index] = unit{fmt.Sprint(text.key, labels.FromMap(options.ExternalLabels)), source{}, func(visit func(backup.Series) error) error {
					return text.read(addLabels(options.ExternalLabels, visit))
				}}
			}
		default:
			err = errors.New("expected a directory or a regular file")
		}
		if err != nil {
			return nil, ErrInvalidSource.Errorf("%s: %w", path, err)
		}
		units = append(units, found...)
		progress.Done.Add(1)
	}
	return units, nil
}
