package partition

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func encodeConditionalDeletion(deletionCount uint64, instance string) []byte {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "instance", instance)}
	return AppendConditional(nil, deletionCount, EncodeDeletion([][]*labels.Matcher{matchers}, 0, 2*startTime))
}

func TestConditionsAreCheckedInLogOrderAndSurviveACheckpoint(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	encodeWrite := func(deletionCount uint64, offset int64) []byte {
		return AppendConditional(nil, deletionCount, encodeSamples(local, 0, testSample{"a", offset, 1}))
	}
	commands := [][]byte{
		encodeWrite(0, 1), encodeConditionalDeletion(0, "a"), encodeWrite(0, 1), encodeWrite(0, 2), encodeWrite(1, 3),
		encodeConditionalDeletion(0, "a"), encodeConditionalDeletion(1, "unknown"), encodeWrite(1, 4), encodeWrite(3, 5),
	}
	results := make([]any, len(commands))
	local.Apply(1, commands, results)
	require.Equal(t, []any{nil, nil, Outdated{1}, Outdated{1}, nil, Outdated{1}, nil, nil, Outdated{2}}, results)

	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())
	local = openTestReplica(t, directory, snapshot.Manifest)
	require.Equal(t, Outdated{2}, applyCommand(local, encodeWrite(0, 1)))
	require.Equal(t, Outdated{2}, applyCommand(local, encodeConditionalDeletion(1, "a")))
	require.Nil(t, applyCommand(local, encodeWrite(1, 6)))
	require.Equal(t, []testSample{{"a", 3, 1}, {"a", 4, 1}, {"a", 6, 1}}, readSamples(t, local, applyBarrier(t, local, 1, 10)))
}

func TestWritesWithEqualConditionsAreCombined(t *testing.T) {
	write := encodeSamples(openTestReplica(t, t.TempDir(), nil), 0, testSample{"a", 1, 1})
	first, second := AppendConditional(nil, 300, write), AppendConditional(nil, 301, write)
	require.Equal(t, 2, countCombinableCommands([][]byte{first, first, second}))
	require.Equal(t, 1, countCombinableCommands([][]byte{write, first}))
}

func TestWriteFenceOutdatesTheWritesOfSeriesThatDoNotExist(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	write := encodeSamples(local, 0, testSample{"a", 1, 1})
	commands := [][]byte{EncodeWriteFence(), encodeConditionalDeletion(1, "a"), AppendConditional(nil, 0, write), AppendConditional(nil, 1, write)}
	results := make([]any, len(commands))
	local.Apply(1, commands, results)
	require.Equal(t, []any{nil, nil, Outdated{2}, nil}, results)
}
