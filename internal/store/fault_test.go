package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
)

func TestUnreadablePageIsReportedAsCorruption(t *testing.T) {
	var reported []error
	s := openTestStore(t, Options{OnCorruption: func(err error) { reported = append(reported, err) }})
	s.appendScrape(testStartTime, s.createHost("host", 50), Saved)
	s.advance(testStartTime)
	s.checkpoint()
	s.requireSampleCount(50)
	s.background.Wait() // The compaction could find the damage first.
	// A read past the end of a file raises SIGBUS, as an I/O error does.
	require.NoError(t, os.Truncate(filepath.Join(s.directory, s.files[0]), 0))

	_, err := countSamples(s.Store, s.epoch)
	require.ErrorIs(t, err, ErrCorrupt)
	require.ErrorContains(t, err, s.files[0])
	require.Equal(t, []error{err}, reported)
}

// readEverything calls each method of a new Reader, and returns the results as text.
func (s *testStore) readEverything() (string, error) {
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	if err != nil {
		return "", err
	}
	defer reader.Close()
	var text []byte
	for _, matchers := range [][]*labels.Matcher{nil, testSelectors[1], testSelectors[2], {labels.MustNewMatcher(labels.MatchRegexp, "index", ".*1")}} {
		for _, minTime := range []int64{math.MinInt64, s.epoch.Watermark - 5*minute} {
			selection := NewSelection(matchers)
			reader.UpdateSelection(selection, minTime, math.MaxInt64)
			ids, _ := reader.SelectExact(matchers, minTime, math.MaxInt64)
			samples, _ := scanSamples(reader, reader.GroupByProducer(selection.Runs.Expand()), minTime, math.MaxInt64)
			values, _ := reader.LabelValues("instance", matchers, minTime, math.MaxInt64, map[string]bool{})
			names, _ := reader.LabelNames(matchers, minTime, math.MaxInt64, map[string]bool{})
			text = fmt.Appendln(text, ids, values, names)
			var table LabelTable
			var column LabelColumn
			table.Load(reader, ids)
			table.ReadColumn(&column, "index")
			for position, id := range ids {
				var sum uint64
				for _, sample := range samples[id] {
					sum = (sum+sample.bits)*hashMultiplier + uint64(sample.timestamp)
				}
				text = fmt.Appendln(text, sum, reader.AppendLabels(nil, id), reader.LabelValue(id, "instance"), column.Values[column.Indexes[position]])
			}
		}
	}
	return string(text), reader.Err()
}

// loadChurningHosts leaves an archive, an active segment, blocks and late samples.
func (s *testStore) loadChurningHosts() {
	for step := range int64(40) {
		now := testStartTime + 3*step*minute
		for _, host := range []int64{0, 1 + step/10} {
			ids := s.createHost(fmt.Sprint("host-", host), 40)
			s.appendScrape(now+host, ids, Saved)
			s.appendScrape(now-4*minute, ids[:3], Saved)
		}
		s.advance(now + 10)
		if step%20 == 19 {
			s.checkpoint()
			s.background.Wait()
		}
	}
	s.checkpoint()
	s.background.Wait()
}

func flipBit(t *testing.T, path string, random *rand.Rand) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	offset := random.IntN(len(content))
	_, err = file.WriteAt([]byte{content[offset] ^ 1<<random.IntN(8)}, int64(offset))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestBitFlipAfterTheFirstReadNeverChangesAResult(t *testing.T) {
	original := openTestStore(t, Options{})
	original.loadChurningHosts()
	require.NotEmpty(t, original.current.Load().archives)
	expected, err := original.readEverything()
	require.NoError(t, err)
	random, detectedCount := rand.New(rand.NewPCG(1, 2)), 0
	for attempt := range 300 {
		s := &testStore{t: t, epoch: original.epoch}
		directory := filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(directory, os.DirFS(original.directory)))
		s.Store, err = Open(directory, original.manifest, Options{})
		require.NoError(t, err)
		s.requireSampleCount(40 * 2 * 43)
		flipBit(t, filepath.Join(directory, original.files[random.IntN(len(original.files))]), random)
		switch attempt % 3 {
		case 0:
			s.rewriteAllFiles()
		case 1:
			for index := range 200 {
				key, resolved := newTestKey(fmt.Sprint("host-", index/40), index%40), []SeriesID{0}
				s.Resolve([]serieskey.Hash{serieskey.Sum(key)}, [][]byte{key}, resolved)
				require.Contains(t, []SeriesID{SeriesID(index), NoSeries}, resolved[0])
				require.True(t, s.CreateSeries(key) == SeriesID(index) || s.Err() != nil)
			}
		}
		if actual, err := s.readEverything(); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			detectedCount++
		} else {
			require.Equal(t, expected, actual)
		}
		require.NoError(t, s.Close())
	}
	require.Greater(t, detectedCount, 150)
}

// rewriteAllFiles compacts every file. A failure is left in Err.
func (s *testStore) rewriteAllFiles() {
	current := s.acquireView()
	defer current.Release()
	defer s.guardFaults(current).finish(nil)
	s.verified.Reset()
	_ = s.recordError(s.mergeBlocks(current, current.blocks, s.horizon))
	for _, input := range slices.Concat(current.segments, current.archives) {
		_ = s.recordError(s.mergeSegments(segmentMerge{inputs: []*segment{input}}, nil))
	}
}

func TestEveryMethodSurvivesUnreadableFiles(t *testing.T) {
	s := openTestStore(t, Options{})
	s.loadChurningHosts()
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	kept := reader.AppendLabels(nil, 0)
	for _, name := range s.files {
		require.NoError(t, os.Truncate(filepath.Join(s.directory, name), 0))
	}
	_, err = s.readEverything()
	require.ErrorIs(t, err, ErrCorrupt)
	require.Equal(t, `{__name__="metric_0", index="0", instance="host-0"}`, labels.New(kept...).String())
	require.True(t, reader.Labels(0).IsEmpty())
	require.Empty(t, reader.LabelValue(0, "index"))
	ids, outcomes := []SeriesID{0}, []Outcome{Saved}
	s.Append(testStartTime, ids, []float64{0}, outcomes, 0)
	require.Equal(t, []Outcome{Retry}, outcomes)
	require.Zero(t, s.ProducerOf(0))
	require.Equal(t, NoSeries, s.CreateSeries(newTestKey("new", 0)))
	s.Resolve([]serieskey.Hash{{}}, nil, ids)
	require.Equal(t, []SeriesID{NoSeries}, ids)
}
