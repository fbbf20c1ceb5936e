package cell

import (
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/wire"
)

// buildNumberedTable returns a Max table with the value of each series' index, as a node with that numbering would.
func buildNumberedTable(numbering *Dictionary, seriesIndexes []int) *Table {
	table := NewNumberedTable(Spec{Merge: Max}, matrix.Steps{Interval: testPaneWidth, Count: 1}, numbering)
	for i, number := range numbering.numberGroups(len(seriesIndexes), func(i int) labelset.Set { return labelset.FromLabels(newSeries(seriesIndexes[i])) }) {
		table.Add(table.AppendNumber(number), 0, float64(seriesIndexes[i]))
	}
	return table
}

func sendKnownGroups(receiver *Receiver) KnownGroups {
	var request wire.Encoder
	receiver.EncodeKnownGroups(&request)
	return DecodeKnownGroups(wire.NewDecoder(request.Bytes))
}

func encodeReply(receiver *Receiver, table *Table) []byte {
	var reply wire.Encoder
	table.PrepareEncoding(sendKnownGroups(receiver)).Encode(&reply)
	return reply.Bytes
}

func finalizeTable(t *testing.T, table *Table) []string {
	result, err := table.Finalize(Output{})
	require.NoError(t, err)
	return formatMatrix(t, result)
}

func TestRepliesDecodeWhenLostReorderedOrFromRestartedSenders(t *testing.T) {
	type call struct {
		receiver *Receiver
		reply    []byte
		expected []string
	}
	random, dictionary := rand.New(rand.NewPCG(7, 7)), NewDictionary()
	numberings := []*Dictionary{NewDictionary(), NewDictionary()}
	var pending []call
	for round := range 600 {
		sender := random.IntN(len(numberings))
		if random.IntN(4) == 0 {
			numberings[sender] = NewDictionary()
		}
		if random.IntN(100) == 0 {
			dictionary = NewDictionary()
		}
		receiver, table := dictionary.NewReceiver(uint32(sender)), buildNumberedTable(numberings[sender], random.Perm(60 + round/10)[:random.IntN(60)])
		pending = append(pending, call{receiver, encodeReply(receiver, table), finalizeTable(t, table)})
		// A reply is decoded any number of times, long after the dictionary has dropped its translation.
		chosen := pending[max(len(pending)-1-random.IntN(2)*random.IntN(80), 0)]
		decoder := wire.NewDecoder(chosen.reply)
		decoded := chosen.receiver.MergeEncoded(nil, decoder)
		require.NoError(t, decoder.Finish())
		require.Equal(t, chosen.expected, finalizeTable(t, decoded))
	}
}

func TestReplyHasOnlyTheLabelsOfNewGroups(t *testing.T) {
	dictionary, numbering, series := NewDictionary(), NewDictionary(), rand.New(rand.NewPCG(8, 8)).Perm(1000)
	receiver := dictionary.NewReceiver(1)
	receiver.MergeEncoded(nil, wire.NewDecoder(encodeReply(receiver, buildNumberedTable(numbering, series[1:]))))

	reply := encodeReply(dictionary.NewReceiver(1), buildNumberedTable(numbering, series))
	require.Contains(t, string(reply), string(newSeries(series[0]).Bytes(nil)))
	require.NotContains(t, string(reply), string(newSeries(series[1]).Bytes(nil)))
	require.Less(t, len(reply), 11*len(series))

	decoder := wire.NewDecoder(reply)
	require.Nil(t, NewDictionary().NewReceiver(1).MergeEncoded(nil, decoder))
	require.ErrorContains(t, decoder.Err(), "unknown number")
}

func TestMatrixRowsKeepTheirNumbers(t *testing.T) {
	owner, reader, numbering := NewDictionary(), NewDictionary(), NewDictionary()
	random, labelsByNumber := rand.New(rand.NewPCG(9, 9)), map[int32]labels.Labels{}
	for range 20 {
		sent, err := owner.NewReceiver(1).MergeTable(nil, buildNumberedTable(numbering, random.Perm(100)[:50])).Finalize(Output{})
		require.NoError(t, err)
		var reply wire.Encoder
		receiver, received := reader.NewReceiver(1), &matrix.Matrix{}
		EncodeRows(&reply, sent, sendKnownGroups(receiver), 0)
		receiver.DecodeRows(wire.NewDecoder(reply.Bytes), received)
		received = received.ExpandLabels()
		require.Equal(t, sent.Labels, received.Labels)
		for row, number := range received.Numbers {
			if previous, found := labelsByNumber[number]; found {
				require.Equal(t, previous, received.Labels[row])
			}
			labelsByNumber[number] = received.Labels[row]
		}
	}
	require.Len(t, labelsByNumber, 100)
}
