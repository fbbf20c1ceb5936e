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
	key    string
	source source
	// minTime and maxTime bound the samples of a block or of a write-ahead log. Both are 0 for a text file.
	minTime, maxTime int64
	// isWhole reports that the unit has all samples that a server has in its time range, but for those of units that overlap it.
	isWhole bool
	// read calls visit for each series. visit does not keep the slices.
	read func(visit func(backup.Series) error) error
}

// Result describes a finished import.
type Result struct {
	// SampleCount excludes the SkippedUnitCount units that an earlier run had finished.
	SampleCount                 int64
	UnitCount, SkippedUnitCount int
	// Warning, unless it is empty, says which samples cannot be queried yet.
	Warning string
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
	for mayHaveLostSamples := true; mayHaveLostSamples; {
		var runs []*tenantRun
		for _, name := range slices.Sorted(maps.Keys(unitsByTenant)) {
			run := &tenantRun{client: client, units: unitsByTenant[name], stateFile: options.StateFile, progress: progress, oldestTime: math.MaxInt64}
			if name != client.Tenant {
				run.client.Tenant, run.stateFile = name, run.stateFile+"."+name
			}
			runs = append(runs, run)
		}
		result = Result{UnitCount: len(units)}
		if mayHaveLostSamples, err = importTenants(ctx, runs, &result); err != nil {
			return result, err
		}
	}
	return result, nil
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
				found[index] = unit{key: fmt.Sprint(text.key, labels.FromMap(options.ExternalLabels)), source: source{name: path, isText: true}, read: func(visit func(backup.Series) error) error {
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
