package query_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// scriptedEpochs has a fixed guess, and answers ReadEpoch once an evaluation has begun.
type scriptedEpochs struct {
	query.Epochs
	query.Summaries
	guessed, published topology.Published
	readErr            error
	// blocksAtGuess makes a read at the guessed epoch wait until it is canceled.
	blocksAtGuess bool
	readEpochs    chan uint64
	hasBegun      chan struct{}
}

func (s *scriptedEpochs) GuessEpoch() topology.Published { return s.guessed }

func (s *scriptedEpochs) ReadEpoch(context.Context) (topology.Published, error) {
	if s.guessed.Number != 0 {
		<-s.hasBegun
	}
	return s.published, s.readErr
}

func (s *scriptedEpochs) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	s.readEpochs <- epoch.Number
	if epoch == s.guessed.Epoch && s.blocksAtGuess {
		close(s.hasBegun)
		<-ctx.Done()
	} else if epoch == s.guessed.Epoch {
		defer close(s.hasBegun)
	}
	return s.Summaries.Read(ctx, epoch, reads, options)
}

func TestAnswerIsThatOfTheConfirmedEpoch(t *testing.T) {
	cluster := newSmallCluster(t)
	older := cluster.GuessEpoch()
	cluster.Publish(watermark + 15_000)
	newer := cluster.GuessEpoch()
	const olderData, newerData = `{} => 600 @[600000]`, `{} => 615 @[615000]`
	errNoQuorum := errors.New("no quorum")
	for name, testCase := range map[string]struct {
		epochs         scriptedEpochs
		expectedData   string
		expectedEpochs []uint64
	}{
		"right guess":   {scriptedEpochs{guessed: newer, published: newer}, newerData, []uint64{newer.Number}},
		"no guess":      {scriptedEpochs{published: newer}, newerData, []uint64{newer.Number}},
		"older guess":   {scriptedEpochs{guessed: older, published: newer}, newerData, []uint64{older.Number, newer.Number}},
		"newer guess":   {scriptedEpochs{guessed: newer, published: older}, olderData, []uint64{newer.Number, older.Number}},
		"blocked guess": {scriptedEpochs{guessed: older, published: newer, blocksAtGuess: true}, newerData, []uint64{older.Number, newer.Number}},
		"failed read":   {scriptedEpochs{guessed: newer, published: newer, readErr: errNoQuorum}, "", []uint64{newer.Number}},
	} {
		t.Run(name, func(t *testing.T) {
			epochs := &testCase.epochs
			epochs.readEpochs, epochs.hasBegun = make(chan uint64, 2), make(chan struct{})
			engine := newEngine(cluster, func(config *query.Config) {
				epochs.Summaries = config.Summaries
				config.Epochs, config.Summaries = epochs, epochs
			})
			request := query.Request{Query: "max(clock)"}
			if epochs.readErr != nil {
				_, err := engine.Instant(t.Context(), request)
				require.ErrorIs(t, err, errNoQuorum)
			} else {
				require.Equal(t, epochs.published, requireData(t, engine, request, testCase.expectedData).Coverage.Published)
			}
			require.Len(t, epochs.readEpochs, len(testCase.expectedEpochs))
			for _, expected := range testCase.expectedEpochs {
				require.Equal(t, expected, <-epochs.readEpochs)
			}
		})
	}
}

// skippingSummaries skips the epoch of every read that permits it.
type skippingSummaries struct {
	query.Summaries
	skipCount atomic.Int64
}

func (s *skippingSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	if !options.MayRestart {
		return s.Summaries.Read(ctx, epoch, reads, options)
	}
	s.skipCount.Add(1)
	return slices.Repeat([]summary.Result{{Err: summary.ErrEpochSkipped}}, len(reads))
}

func TestQueryRestartsTwiceAfterSkippedEpochs(t *testing.T) {
	for _, text := range []string{"max(clock)", "max(+clock)"} {
		var summaries skippingSummaries
		engine := newEngine(newSmallCluster(t), func(config *query.Config) { summaries.Summaries, config.Summaries = config.Summaries, &summaries })
		requireData(t, engine, query.Request{Query: text}, `{} => 600 @[600000]`)
		require.EqualValues(t, 2, summaries.skipCount.Load())
	}
}
