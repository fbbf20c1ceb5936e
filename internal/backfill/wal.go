package backfill

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/wlog"

	"panedb/internal/backup"
)

const walDirectoryName = "wal"

// listWALUnits returns the unit of the write-ahead log of a Prometheus data directory, if it has
// one. The log holds the samples that are in none of blocks yet.
func listWALUnits(directory string, blocks []block, externalLabels map[string]string) ([]unit, error) {
	if _, err := os.Stat(filepath.Join(directory, walDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	minTime := getBlockEnd(blocks)
	if hasOutOfOrderLog(directory) {
		minTime = math.MinInt64
	}
	// The log changes, so the unit has no key.
	return []unit{{source: newSource(filepath.Clean(directory), nil, externalLabels), minTime: minTime, maxTime: math.MaxInt64, isWhole: !hasOutOfOrderLog(directory), read: func(visit func(backup.Series) error) error {
		return readWAL(directory, blocks, addLabels(externalLabels, visit))
	}}}, nil
}

func hasOutOfOrderLog(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, wlog.WblDirName))
	return err == nil
}

func readWAL(directory string, blocks []block, visit func(backup.Series) error) error {
	describe := func(err error) error {
		return ErrInvalidSource.Errorf("the write-ahead log of %s: %w; stop Prometheus cleanly, or import a snapshot", directory, err)
	}
	// A running Prometheus moves samples from its log to a new block.
	checkBlocks := func() error {
		if current, err := listBlocks(directory); err != nil || hasNewSources(current, blocks) {
			return ErrInvalidSource.Errorf("the blocks of %s have changed during the import; run it again", directory)
		}
		return nil
	}
	// The library writes beside the log, and the source may be read-only, so it opens links to it.
	sandbox, err := os.MkdirTemp("", "panedb-import")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sandbox)
	if err := linkEntries(directory, sandbox, func(name string) bool { return name == walDirectoryName || name == wlog.WblDirName }); err != nil {
		return err
	}
	minTime := getBlockEnd(blocks)
	// Out-of-order samples have a log of their own, and can be older than the blocks. The newest block
	// makes the library skip the other samples before its end, which only the blocks' tombstones cover.
	if hasOutOfOrderLog(directory) {
		minTime = math.MinInt64
		if err := linkNewestBlock(directory, sandbox, getBlockEnd(blocks)); err != nil {
			return describe(err)
		}
	}
	database, err := tsdb.OpenDBReadOnly(sandbox, "", nil)
	if err != nil {
		return err
	}
	defer database.Close()
	querier, err := database.Querier(minTime, math.MaxInt64)
	if err != nil {
		return describe(err)
	}
	defer querier.Close()
	// The log is read again before the upload, during which a running Prometheus can truncate it.
	var laterSeries []backup.Series
	if hasOutOfOrderLog(directory) {
		if laterSeries, err = readLaterWrites(directory); err != nil {
			return describe(err)
		}
	}
	if err := checkBlocks(); err != nil {
		return err
	}
	err = readSeries(querier, describe, visit)
	for index := 0; err == nil && index < len(laterSeries); index++ {
		err = visit(laterSeries[index])
	}
	return err
}

// hasNewSources reports whether current has samples from the log that earlier lacks. A merge of blocks keeps their sources.
func hasNewSources(current, earlier []block) bool {
	known := map[ulid.ULID]bool{}
	for _, b := range earlier {
		for _, source := range b.Compaction.Sources {
			known[source] = true
		}
	}
	return slices.ContainsFunc(current, func(b block) bool {
		return slices.ContainsFunc(b.Compaction.Sources, func(source ulid.ULID) bool { return !known[source] })
	})
}

// linkEntries creates in target a symbolic link to each selected entry of source.
func linkEntries(source, target string, isSelected func(name string) bool) error {
	source, err := filepath.Abs(source)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	for _, entry := range entries {
		if isSelected(entry.Name()) {
			err = errors.Join(err, os.Symlink(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())))
		}
	}
	return err
}

// linkNewestBlock links the files of the block, because the library ignores a link to a directory.
func linkNewestBlock(directory, sandbox string, blockEnd int64) error {
	blocks, err := listBlocks(directory)
	index := slices.IndexFunc(blocks, func(b block) bool { return b.isFromWholeHead() && b.MaxTime == blockEnd })
	if index < 0 {
		return err
	}
	target := filepath.Join(sandbox, blocks[index].ULID.String())
	if err := os.Mkdir(target, 0o700); err != nil {
		return err
	}
	return linkEntries(blocks[index].path, target, func(string) bool { return true })
}
