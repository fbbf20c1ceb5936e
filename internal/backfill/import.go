// Package backfill changes the history of a live cluster: it imports Prometheus blocks and
// OpenMetrics files, and deletes series.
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
	"io/fs"
	"os"
	"slices"
	"strings"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/disk"
	"panedb/internal/errid"
)

// ErrInvalidSource reports a path that is not a readable block or OpenMetrics file.
var ErrInvalidSource = errid.Define("import-source-invalid", errid.Invalid)

// unit is the part of a source that an interrupted import repeats.
type unit struct {
	// key identifies the content. It has no line break.
	key string
	// read calls visit for each series. visit does not keep the slices.
	read func(visit func(backup.Series) error) error
}

// Result describes a finished import.
type Result struct {
	// SampleCount excludes the SkippedUnitCount units that an earlier run had finished.
	SampleCount                 int64
	UnitCount, SkippedUnitCount int
}

// Import saves the samples of paths in a cluster, and returns when they can be queried. If
// the cluster refuses some, it saves the others and returns backup.ErrSamplesRefused. It
// resumes from stateFile, and deletes that after a success.
func Import(ctx context.Context, client api.Client, paths []string, stateFile string, progress *backup.Progress) (result Result, err error) {
	uploader, err := backup.NewUploader(ctx, client, progress)
	if err != nil {
		return result, err
	}
	units, err := listUnits(ctx, paths, progress)
	if err != nil {
		return result, err
	}
	state, err := os.ReadFile(stateFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	if len(state) > 0 && !strings.HasPrefix(string(state), stateHeader) {
		return result, fmt.Errorf("--state-file %s exists and does not start with %q", stateFile, stateHeader)
	}
	lines := slices.Collect(strings.Lines(cmp.Or(string(state), stateHeader)))
	var refusal error
	// heldLine is that of the unit of which the uploader still holds a sample.
	var heldLine string
	result.UnitCount = len(units)
	progress.StartStage("importing", int64(len(units)))
	for _, next := range units {
		line := uploader.GetClusterID() + " " + next.key + "\n"
		if slices.Contains(lines, line) {
			result.SkippedUnitCount++
		} else {
			sampleCount, isComplete, err := uploader.Upload(ctx, next.read)
			result.SampleCount += sampleCount
			if err != nil {
				heldLine = ""
			} else {
				if !isComplete {
					line, heldLine = heldLine, line
				}
				lines = append(lines, line)
				err = disk.ReplaceFile(stateFile, []byte(strings.Join(lines, "")), disk.FileMode)
			}
			if err != nil && !errors.Is(err, backup.ErrSamplesRefused) {
				return result, err
			}
			refusal = cmp.Or(refusal, err)
		}
		progress.Done.Add(1)
	}
	if err := uploader.Finish(ctx); err != nil {
		return result, err
	}
	if refusal != nil {
		return result, fmt.Errorf("the cluster refused some samples and saved the others; for example: %w", refusal)
	}
	if err := os.Remove(stateFile); !errors.Is(err, fs.ErrNotExist) {
		return result, err
	}
	return result, nil
}

// A state file has this line, and then "CLUSTER-ID KEY" for each finished unit.
const stateHeader = "panedb import state, version 1\n"

// listUnits opens every block and parses every file, so that bad input fails before anything is sent.
func listUnits(ctx context.Context, paths []string, progress *backup.Progress) (units []unit, err error) {
	progress.StartStage("checking the sources", int64(len(paths)))
	for _, path := range paths {
		info, err := os.Stat(path)
		var found []unit
		switch {
		case err != nil:
		case info.IsDir():
			found, err = listBlockUnits(path)
		case info.Mode().IsRegular():
			found, err = listTextUnits(ctx, path, textUnitBytes)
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
