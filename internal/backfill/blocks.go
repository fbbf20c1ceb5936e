package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"panedb/internal/backup"
)

// blockUnitWidth is the time range of a unit. The cluster's blocks follow the order of
// arrival, so it also bounds their time range.
const blockUnitWidth = int64(2 * time.Hour / time.Millisecond)

// listBlockUnits returns, in time order, the units of one block or of the blocks in a directory.
func listBlockUnits(directory string) ([]unit, error) {
	metaFiles, _ := fs.Glob(os.DirFS(directory), "meta.json") // The patterns are valid.
	if len(metaFiles) == 0 {
		metaFiles, _ = fs.Glob(os.DirFS(directory), "*/meta.json")
	}
	// Prometheus writes and deletes blocks under names such as ULID.tmp-for-creation.
	metaFiles = slices.DeleteFunc(metaFiles, func(name string) bool { return strings.Contains(name, ".tmp") })
	if len(metaFiles) == 0 {
		return nil, errors.New("the directory holds no Prometheus block (a directory with meta.json)")
	}
	type timedUnit struct {
		unit
		start int64
	}
	var timed []timedUnit
	for _, name := range metaFiles {
		path := filepath.Join(directory, filepath.Dir(name))
		block, err := tsdb.OpenBlock(nil, path, nil, nil)
		if err != nil {
			return nil, fmt.Errorf("block %s: %w", path, err)
		}
		meta := block.Meta()
		if err := block.Close(); err != nil {
			return nil, err
		}
		for start := meta.MinTime; start < meta.MaxTime; start += blockUnitWidth {
			timed = append(timed, timedUnit{start: start, unit: unit{
				key: fmt.Sprint(meta.ULID, "@", start),
				read: func(visit func(backup.Series) error) error {
					return readBlock(path, start, start+blockUnitWidth-1, visit)
				},
			}})
		}
	}
	slices.SortStableFunc(timed, func(a, b timedUnit) int { return cmp.Compare(a.start, b.start) })
	units := make([]unit, len(timed))
	for index := range timed {
		units[index] = timed[index].unit
	}
	return units, nil
}

// readBlock visits the samples in [minTime, maxTime] that no tombstone covers.
func readBlock(path string, minTime, maxTime int64, visit func(backup.Series) error) error {
	describe := func(err error) error { return ErrInvalidSource.Errorf("block %s: %w", path, err) }
	block, err := tsdb.OpenBlock(nil, path, nil, nil)
	if err != nil {
		return describe(err)
	}
	defer block.Close()
	querier, err := tsdb.NewBlockQuerier(block, minTime, maxTime)
	if err != nil {
		return describe(err)
	}
	defer querier.Close()
	var series backup.Series
	var iterator chunkenc.Iterator
	set := querier.Select(context.Background(), false, nil, labels.MustNewMatcher(labels.MatchEqual, "", ""))
	for set.Next() {
		series = backup.Series{Labels: set.At().Labels(), Timestamps: series.Timestamps[:0], Values: series.Values[:0]}
		iterator = set.At().Iterator(iterator)
		for kind := iterator.Next(); kind != chunkenc.ValNone; kind = iterator.Next() {
			appendSample(&series, iterator, kind)
		}
		if err := iterator.Err(); err != nil {
			return describe(err)
		}
		if err := visit(series); err != nil {
			return err
		}
	}
	if err := set.Err(); err != nil {
		return describe(err)
	}
	return nil
}

func appendSample(series *backup.Series, iterator chunkenc.Iterator, kind chunkenc.ValueType) {
	var value float64
	var native *histogram.FloatHistogram
	if kind == chunkenc.ValFloat {
		_, value = iterator.At()
	} else {
		_, native = iterator.AtFloatHistogram(new(histogram.FloatHistogram))
		// Other hints describe the position in a chunk, which the cluster does not keep.
		if native.CounterResetHint != histogram.GaugeType {
			native.CounterResetHint = histogram.UnknownCounterReset
		}
		if series.Histograms == nil {
			series.Histograms = make([]*histogram.FloatHistogram, len(series.Timestamps))
		}
	}
	series.Timestamps, series.Values = append(series.Timestamps, iterator.AtT()), append(series.Values, value)
	if series.Histograms != nil {
		series.Histograms = append(series.Histograms, native)
	}
}
