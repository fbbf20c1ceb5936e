package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/iotest"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// comparableSeries holds values as bits, so that NaNs compare equal.
type comparableSeries struct {
	labels     string
	timestamps []int64
	bits       []uint64
	histograms map[int]string
}

func convertSeries(source Series) comparableSeries {
	converted := comparableSeries{labels: source.Labels.String(), timestamps: slices.Clone(source.Timestamps), histograms: map[int]string{}}
	for index, sample := range source.Values {
		converted.bits = append(converted.bits, math.Float64bits(sample))
		if source.Histograms != nil && source.Histograms[index] != nil {
			converted.histograms[index] = source.Histograms[index].TestExpression()
		}
	}
	return converted
}

func generatePage(random *rand.Rand) (page []byte, expected []comparableSeries) {
	var encoder pageEncoder
	var timestamps []int64
	for index := range 1 + random.IntN(10) {
		if index == 0 || random.IntN(2) == 0 {
			timestamps = []int64{random.Int64N(2e12) - 1e12}
			for range random.IntN(300) {
				timestamps = append(timestamps, timestamps[len(timestamps)-1]+1+random.Int64N(30_000))
			}
		}
		added := Series{Labels: labels.FromStrings("__name__", "metric", "größe", strconv.Itoa(index)), Timestamps: timestamps}
		for range timestamps {
			choices := []float64{float64(random.IntN(1000)) / 100, math.Float64frombits(value.StaleNaN), math.Float64frombits(random.Uint64())}
			added.Values = append(added.Values, choices[random.IntN(1+index%3)])
		}
		if index%4 == 3 {
			added.Histograms = make([]*histogram.FloatHistogram, len(timestamps))
			added.Histograms[random.IntN(len(timestamps))] = &histogram.FloatHistogram{
				Schema: 1, Count: 3, Sum: random.Float64(), PositiveSpans: []histogram.Span{{Offset: 2, Length: 2}}, PositiveBuckets: []float64{1, 2},
			}
		}
		encoder.addSeries(added)
		expected = append(expected, convertSeries(added))
	}
	return encoder.finish(), expected
}

func TestPagesRoundTripAndDetectCorruption(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		page, expected := generatePage(random)
		var actual []comparableSeries
		collect := func(decoded Series) error {
			actual = append(actual, convertSeries(decoded))
			return nil
		}
		require.NoError(t, decodePage(page, collect))
		require.Equal(t, expected, actual)

		actual = nil
		page[random.IntN(len(page))] ^= 1 << random.IntN(8)
		if err := decodePage(page, collect); err != nil {
			require.ErrorIs(t, err, ErrInvalid)
			require.Empty(t, actual)
		} else {
			require.Equal(t, expected, actual, "only an unused bit may change unnoticed")
		}
	}
}

func TestLongSeriesOfHistogramsIsDecodedInParts(t *testing.T) {
	const sampleCount, bucketCount = 1000, 1000
	expected := Series{Labels: labels.FromStrings("__name__", "latency")}
	for index := range sampleCount {
		var sample *histogram.FloatHistogram
		if index%3 == 1 {
			sample = &histogram.FloatHistogram{Sum: float64(index), PositiveSpans: []histogram.Span{{Length: bucketCount}}, PositiveBuckets: make([]float64, bucketCount)}
		}
		expected.appendSample(Series{Timestamps: []int64{int64(index)}, Values: []float64{float64(index)}, Histograms: []*histogram.FloatHistogram{sample}}, 0)
	}
	var encoder pageEncoder
	encoder.addSeries(expected)
	var actual Series
	require.NoError(t, decodePage(encoder.finish(), func(part Series) error {
		require.Less(t, len(part.Timestamps), sampleCount/2)
		actual.Labels = part.Labels
		for index := range part.Timestamps {
			actual.appendSample(part, index)
		}
		return nil
	}))
	require.Equal(t, convertSeries(expected), convertSeries(actual))
}

func FuzzDecodePage(f *testing.F) {
	page, _ := generatePage(rand.New(rand.NewPCG(3, 4)))
	body, err := getDecompressor().DecodeAll(page[1:], make([]byte, 0, getDecompressedSize(page)))
	require.NoError(f, err)
	f.Add(body)
	f.Fuzz(func(t *testing.T, body []byte) {
		_ = decodePage(getCompressor().EncodeAll(body, []byte{pageVersionWithoutSenders}), func(decoded Series) error {
			require.Len(t, decoded.Values, len(decoded.Timestamps))
			return nil
		})
	})
}

func TestPagesCoverEverySeriesOnceAtTheirEpoch(t *testing.T) {
	const seriesCount, scrapeCount = 3000, 400
	source, err := store.Open(t.TempDir(), nil, store.Options{})
	require.NoError(t, err)
	defer source.Close()
	ids, values, outcomes := make([]store.SeriesID, seriesCount), make([]float64, seriesCount), make([]store.Outcome, seriesCount)
	// The second page starts below store.LegacyEndID, and the third at it.
	source.SkipSeriesIDs(store.LegacyEndID - 2*(targetPageSamples/scrapeCount+1))
	for index := range ids {
		ids[index], values[index] = source.CreateSeries(serieskey.Append(nil, labels.FromStrings("index", strconv.Itoa(index)))), float64(index)
	}
	for scrape := range int64(scrapeCount + 1) {
		source.Append(1000*scrape, ids, values, outcomes, 0)
	}
	epoch := topology.Epoch{Number: 1, Watermark: 1000 * scrapeCount}
	source.ApplyBarrier(epoch)
	source.Append(1500, ids, values, outcomes, 0)
	reader, err := source.OpenReader(epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()

	nextIndex, pageCount := 0, 0
	for request := (exportRequest{minTime: 1, maxTime: math.MaxInt64}); request.firstID != store.NoSeries; pageCount++ {
		exported, err := exportPage(reader, request)
		require.NoError(t, err)
		reply, err := decodeExportReply(exported.encode())
		require.NoError(t, err)
		require.Equal(t, []int64{0, epoch.Watermark}, []int64{reply.oldestTime, reply.newestTime})
		require.NoError(t, decodePage(reply.page, func(decoded Series) error {
			require.Equal(t, strconv.Itoa(nextIndex), decoded.Labels.Get("index"))
			require.True(t, slices.Equal(slices.Repeat(values[nextIndex:nextIndex+1], scrapeCount), decoded.Values))
			nextIndex++
			return nil
		}))
		request.firstID = reply.nextID
	}
	require.Equal(t, []int{seriesCount, 3}, []int{nextIndex, pageCount})
}

func TestVerifyDetectsDamageInALegacyBackup(t *testing.T) {
	directory := t.TempDir()
	verify := func() error {
		_, err := Verify(t.Context(), RestoreOptions{TargetOptions: TargetOptions{Target: directory}}, "", new(Progress))
		return err
	}
	writer := newFileWriter(directory, 5)
	for range 2 {
		require.NoError(t, writer.addPage(exportReply{page: []byte("page"), sampleCount: 1, newestTime: 7}))
	}
	files, err := writer.finish()
	require.NoError(t, err)
	writeManifest := func(version int) {
		content, err := json.Marshal(legacyManifest{Version: version, pageSet: pageSet{Files: files}, FilesSHA256: hashJSON(files)})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, legacyManifestName), content, 0o600))
	}
	require.ErrorContains(t, verify(), "did not finish")
	writeManifest(legacyManifestVersion + 1)
	require.ErrorContains(t, verify(), "has version 2")
	writeManifest(legacyManifestVersion)
	require.NoError(t, verify())

	path := filepath.Join(directory, files[0].Name)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for offset := range content {
		for _, damaged := range [][]byte{content[:offset], slices.Concat(content[:offset], []byte{content[offset] ^ 1}, content[offset+1:])} {
			require.NoError(t, os.WriteFile(path, damaged, 0o600))
			require.ErrorIs(t, verify(), ErrInvalid)
		}
	}
	require.NoError(t, os.Remove(path))
	require.ErrorIs(t, verify(), ErrInvalid)

	require.NoError(t, os.WriteFile(filepath.Join(directory, legacyManifestName), []byte(`{"version": 1, "files": []}`), 0o600))
	require.ErrorContains(t, verify(), "fails its checksum")
}

func TestVersion1PageDecodes(t *testing.T) {
	page, err := os.ReadFile("testdata/version1.page")
	require.NoError(t, err)
	_, expected := generatePage(rand.New(rand.NewPCG(1, 2)))
	var actual []comparableSeries
	require.NoError(t, decodePage(page, func(decoded Series) error {
		actual = append(actual, convertSeries(decoded))
		return nil
	}))
	require.Equal(t, expected, actual)
}

func TestPageCannotExceedItsStatedSize(t *testing.T) {
	page, _ := generatePage(rand.New(rand.NewPCG(1, 2)))
	require.ErrorIs(t, decodePage(slices.Concat(page, page[1:]), func(Series) error { return nil }), ErrInvalid)
}

// visitingRules implements only VisitUnstoredPoints.
type visitingRules struct {
	Rules
	visitPoints func(visit func([]summary.Series) error) error
}

func (r visitingRules) VisitUnstoredPoints(_ context.Context, _ topology.Published, visit func([]summary.Series) error) error {
	return r.visitPoints(visit)
}

func TestRecordedPointsAreStreamedWithinTheBudget(t *testing.T) {
	series := summary.Series{Labels: labels.FromStrings("__name__", "recorded"), Timestamps: make([]int64, 1000), Values: make([]float64, 1000)}
	serveBatches := func(seriesCounts ...int) (replies [][]byte, err error) {
		service := Service{config: Config{Rules: visitingRules{visitPoints: func(visit func([]summary.Series) error) (err error) {
			for ; len(seriesCounts) > 0 && err == nil; seriesCounts = seriesCounts[1:] {
				err = visit(slices.Repeat([]summary.Series{series}, seriesCounts[0]))
			}
			return err
		}}}}
		response, memory := httptest.NewRecorder(), budget.New(64<<20).NewAccount("backup", budget.ClassRead).NewReservation()
		trailer, err := service.serveRecorded(response, httptest.NewRequest(http.MethodGet, "/?epoch=1&watermark=1&lateness=1", nil), memory)
		require.NoError(t, err)
		client := session{directory: t.TempDir()}
		_, _, err = client.saveRecorded(bytes.NewReader(response.Body.Bytes()))
		require.ErrorIs(t, err, io.EOF, "a response without its trailer is incomplete")
		whole := slices.Concat(response.Body.Bytes(), trailer)
		files, _, err := client.saveRecorded(bytes.NewReader(whole))
		if err != nil {
			return nil, err
		}
		require.NoError(t, readPages(client.directory, files[0], func(page []byte) error {
			replies = append(replies, page)
			return nil
		}))
		reader := bytes.NewReader(whole)
		_, err = readRecorded(iotest.OneByteReader(reader), func([]byte) error {
			require.Positive(t, reader.Len(), "a page is saved before the response has ended")
			return nil
		})
		return replies, err
	}
	replies, err := serveBatches(slices.Repeat([]int{525}, 10)...)
	require.NoError(t, err)
	require.Len(t, replies, 10)
	_, err = serveBatches(525, 5250)
	require.ErrorContains(t, err, "--memory-limit")
}
