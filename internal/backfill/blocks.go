package backfill

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"

	"panedb/internal/backup"
	"panedb/internal/panics"
)

// blockUnitWidth is the time range of a unit. The cluster's blocks follow the order of
// arrival, so it also bounds their time range.
const blockUnitWidth = int64(2 * time.Hour / time.Millisecond)

// block is the meta.json of a block. Thanos adds the labels that tell its sources apart.
type block struct {
	tsdb.BlockMeta
	Thanos struct {
		Labels map[string]string `json:"labels"`
	} `json:"thanos"`
	path string
}

// isBlock is also true for the remains of a block.
func isBlock(path string) bool {
	if _, err := ulid.ParseStrict(filepath.Base(path)); err == nil {
		return true
	}
	return slices.ContainsFunc([]string{"meta.json", "index", "chunks"}, func(name string) bool {
		_, err := os.Stat(filepath.Join(path, name))
		return err == nil
	})
}

// listBlocks returns directory if it is a block, or else the blocks in it.
func listBlocks(directory string) (blocks []block, err error) {
	paths := []string{directory}
	if !isBlock(directory) {
		entries, err := os.ReadDir(directory)
		if err != nil {
			return nil, err
		}
		paths = nil
		for _, entry := range entries {
			// Prometheus writes and deletes blocks under names such as ULID.tmp-for-creation.
			if path := filepath.Join(directory, entry.Name()); !strings.Contains(entry.Name(), ".tmp") && isBlock(path) {
				paths = append(paths, path)
			}
		}
	}
	for _, path := range paths {
		found := block{path: path}
		content, err := os.ReadFile(filepath.Join(path, "meta.json"))
		if err == nil {
			err = json.Unmarshal(content, &found)
		}
		if err != nil {
			return nil, fmt.Errorf("block %s: %w", path, err)
		}
		blocks = append(blocks, found)
	}
	return blocks, nil
}

// isFromWholeHead is false for a block of only some of the samples in its time range.
func (b block) isFromWholeHead() bool {
	return !b.Compaction.FromOutOfOrder() && !b.Compaction.FromStaleSeries() && !b.Compaction.FromSelectedSeries()
}

// isInDataDirectory reports whether a block is beside the write-ahead log of a server. Any other can be one that promtool has built from a text file.
func isInDataDirectory(blockPath string) bool {
	_, err := os.Stat(filepath.Join(blockPath, "..", walDirectoryName))
	return err == nil
}

// getBlockEnd returns the time from which Prometheus reads its write-ahead log.
func getBlockEnd(blocks []block) int64 {
	end := int64(math.MinInt64)
	for _, b := range blocks {
		if b.isFromWholeHead() {
			end = max(end, b.MaxTime)
		}
	}
	return end
}

// listBlockUnits returns, in time order, the units of one block or of a data directory.
func listBlockUnits(ctx context.Context, directory string, externalLabels map[string]string) ([]unit, error) {
	blocks, err := listBlocks(directory)
	if err != nil {
		return nil, err
	}
	type timedUnit struct {
		unit
		start int64
	}
	var timed []timedUnit
	for _, b := range blocks {
		minTime, maxTime, err := readTimeRange(ctx, b.path)
		if err != nil {
			return nil, fmt.Errorf("block %s: %w", b.path, err)
		}
		from := newSource(filepath.Dir(b.path), b.Thanos.Labels, externalLabels)
		for start := minTime; start <= maxTime; start += blockUnitWidth {
			timed = append(timed, timedUnit{start: start, unit: unit{
				key: fmt.Sprint(b.ULID, "@", start, labels.FromMap(from.addedLabels)), source: from,
				minTime: start, maxTime: min(start+blockUnitWidth-1, maxTime), isWhole: b.isFromWholeHead() && isInDataDirectory(b.path),
				read: func(visit func(backup.Series) error) error {
					return readBlock(b.path, start, start+blockUnitWidth-1, addLabels(from.addedLabels, visit))
				},
			}})
		}
	}
	slices.SortStableFunc(timed, func(a, b timedUnit) int { return cmp.Compare(a.start, b.start) })
	var units []unit
	for index := range timed {
		units = append(units, timed[index].unit)
	}
	walUnits, err := listWALUnits(directory, blocks, externalLabels)
	if err == nil && len(blocks)+len(walUnits) == 0 {
		err = errors.New("the directory holds no Prometheus block (a directory with meta.json)")
	}
	return append(units, walUnits...), err
}

// readTimeRange reads the range of a block from its index, which has checksums, unlike meta.json.
func readTimeRange(ctx context.Context, path string) (minTime, maxTime int64, err error) {
	minTime, maxTime = math.MaxInt64, math.MinInt64
	// The library panics for some damaged files, such as truncated tombstones.
	err = panics.Catch(func() error {
		opened, err := tsdb.OpenBlock(nil, path, nil, nil)
		if err != nil {
			return err
		}
		defer opened.Close()
		index, err := opened.Index()
		if err != nil {
			return err
		}
		defer index.Close()
		postings, err := tsdb.PostingsForMatchers(ctx, index, allSeries)
		if err != nil {
			return err
		}
		var builder labels.ScratchBuilder
		var metas []chunks.Meta
		for postings.Next() {
			if err := index.Series(postings.At(), &builder, &metas); err != nil {
				return err
			}
			for _, meta := range metas {
				minTime, maxTime = min(minTime, meta.MinTime), max(maxTime, meta.MaxTime)
			}
		}
		return postings.Err()
	})
	return minTime, maxTime, err
}

var allSeries = labels.MustNewMatcher(labels.MatchEqual, "", "")

// readBlock visits the samples in [minTime, maxTime] that no tombstone covers.
func readBlock(path string, minTime, maxTime int64, visit func(backup.Series) error) error {
	describe := func(err error) error { return ErrInvalidSource.Errorf("block %s: %w", path, err) }
	opened, err := tsdb.OpenBlock(nil, path, nil, nil)
	if err != nil {
		return describe(err)
	}
	defer opened.Close()
	querier, err := tsdb.NewBlockQuerier(opened, minTime, maxTime)
	if err != nil {
		return describe(err)
	}
	defer querier.Close()
	return readSeries(querier, describe, visit)
}

// readSeries passes each error of querier through describe.
func readSeries(querier storage.Querier, describe func(error) error, visit func(backup.Series) error) error {
	var series backup.Series
	var iterator chunkenc.Iterator
	set := querier.Select(context.Background(), false, nil, allSeries)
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

// clearChunkHint changes and returns native. Any hint but that of a gauge describes the position in a chunk, which the cluster does not keep.
func clearChunkHint(native *histogram.FloatHistogram) *histogram.FloatHistogram {
	if native.CounterResetHint != histogram.GaugeType {
		native.CounterResetHint = histogram.UnknownCounterReset
	}
	return native
}

func appendSample(series *backup.Series, iterator chunkenc.Iterator, kind chunkenc.ValueType) {
	var value float64
	var native *histogram.FloatHistogram
	if kind == chunkenc.ValFloat {
		_, value = iterator.At()
	} else {
		_, native = iterator.AtFloatHistogram(new(histogram.FloatHistogram))
		clearChunkHint(native)
		if series.Histograms == nil {
			series.Histograms = make([]*histogram.FloatHistogram, len(series.Timestamps))
		}
	}
	series.Timestamps, series.Values = append(series.Timestamps, iterator.AtT()), append(series.Values, value)
	if series.Histograms != nil {
		series.Histograms = append(series.Histograms, native)
	}
}
