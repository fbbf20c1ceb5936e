package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"panedb/internal/wire"
)

func encodeMessage(message Message) []byte {
	var e wire.Encoder
	message.Encode(&e)
	return e.Bytes
}

func drawMembership(t *rapid.T) Membership {
	replica := rapid.Make[ReplicaID]().Filter(func(id ReplicaID) bool { return id != 0 })
	drawReplicas := func(label string) []ReplicaID {
		return append([]ReplicaID(nil), rapid.SliceOf(replica).Draw(t, label)...)
	}
	var swap Swap
	if rapid.Bool().Draw(t, "is joint") {
		swap = Swap{replica.Draw(t, "leaving"), replica.Draw(t, "joining")}
	}
	return Membership{rapid.Uint64().Draw(t, "version"), rapid.Make[Position]().Draw(t, "position"), drawReplicas("voters"), drawReplicas("learners"), swap}
}

func TestControlMessageRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		number, position := rapid.Uint64(), rapid.Make[Position]()
		message := Message{
			Kind: MessageKind(rapid.IntRange(1, int(kindCount)-1).Draw(t, "kind")),
			From: ReplicaID(number.Draw(t, "from")), To: ReplicaID(number.Draw(t, "to")), Sequence: number.Draw(t, "sequence"),
			Report: &Report{number.Draw(t, "term"), position.Draw(t, "last"), position.Draw(t, "committed"), drawMembership(t), drawMembership(t)},
		}
		if message.Kind >= KindInquiry {
			message.Suspect, message.Observation = ReplicaID(number.Draw(t, "suspect")), Observation(rapid.Byte().Draw(t, "observation"))
		}
		d := wire.NewDecoder(encodeMessage(message))
		require.Equal(t, message, DecodeMessage(d))
		require.NoError(t, d.Finish())
	})
}

func TestRaftMessageRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawNumber := func(label string) *uint64 { return new(rapid.Uint64().Draw(t, label)) }
		m := &pb.Message{
			Type: pb.MessageType(rapid.IntRange(0, 23).Draw(t, "type")).Enum(), From: drawNumber("from"), To: drawNumber("to"),
			Term: drawNumber("term"), LogTerm: drawNumber("log term"), Index: drawNumber("index"), Commit: drawNumber("commit"),
			Reject: new(rapid.Bool().Draw(t, "reject")), RejectHint: drawNumber("hint"), Context: []byte(rapid.String().Draw(t, "context")),
		}
		for i, data := range rapid.SliceOf(rapid.String()).Draw(t, "payloads") {
			m.Entries = append(m.Entries, newRaftEntry(Position{*drawNumber("entry term"), m.GetIndex() + 1 + uint64(i)}, pb.EntryType(i%2), []byte(data)))
		}
		data := encodeMessage(Message{From: ReplicaID(m.GetFrom()), To: ReplicaID(m.GetTo()), Raft: m})
		d := wire.NewDecoder(data)
		require.True(t, proto.Equal(m, DecodeMessage(d).Raft))
		require.NoError(t, d.Finish())

		d = wire.NewDecoder(data[:rapid.IntRange(0, len(data)-1).Draw(t, "truncated size")])
		DecodeMessage(d)
		require.Error(t, d.Err())
	})
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(encodeMessage(Message{Raft: &pb.Message{Entries: []*pb.Entry{{Data: []byte("a")}}}}))
	f.Add(encodeMessage(Message{Kind: KindProbe, Report: &Report{Known: Membership{Voters: []ReplicaID{1}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := wire.NewDecoder(data)
		if message := DecodeMessage(d); d.Err() == nil {
			encoded := encodeMessage(message)
			require.Equal(t, encoded, encodeMessage(DecodeMessage(wire.NewDecoder(encoded))))
		}
	})
}
