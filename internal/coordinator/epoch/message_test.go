package epoch

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

func TestMessagesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		unsigned := func() uint64 { return rapid.Uint64().Draw(t, "unsigned") }
		signed := func() int64 { return rapid.Int64().Draw(t, "signed") }
		flag := func() bool { return rapid.Bool().Draw(t, "flag") }
		node := func() topology.NodeID { return topology.NodeID(unsigned()) }
		directive := Directive{
			ClusterID: rapid.String().Draw(t, "cluster"), CoordinatorAddress: rapid.String().Draw(t, "address"), To: node(), Term: unsigned(), Round: unsigned(),
			SentAt: signed(), Request: rapid.Make[watermark.Request]().Draw(t, "request"), Opened: rapid.Make[metadata.Opened]().Draw(t, "opened"),
			Advance: rapid.Make[topology.Epoch]().Draw(t, "advance"), Published: rapid.Make[metadata.Published]().Draw(t, "published"),
			CatalogVersion: unsigned(), Delta: rapid.SliceOfN(rapid.Byte(), 1, 9).Draw(t, "delta"), Transfers: []Transfer{{Group: int(node()), Successor: node()}},
		}
		directive.Opened.RetentionLag, directive.Opened.Retention, directive.Opened.IsSizeLimited = 0, 0, false // not part of a directive
		directive.Published.Lateness &= math.MaxInt64
		directive.Published.Fault.ServedAt &= math.MaxInt64
		report := Report{
			Refusals:  rapid.Make[watermark.Refusals]().Draw(t, "refusals"),
			ClusterID: directive.ClusterID, Node: node(), Term: unsigned(), Round: unsigned(), Sequence: unsigned(), Clock: signed(),
			CatalogVersion: unsigned(), Advanced: unsigned(), RequestRate: signed(), CPUPercent: signed(), SizeCutoff: signed(), Retention: signed(), Lateness: signed(),
			AdvanceTime: signed(), EchoedTime: signed(),
			Condition: Condition{
				UnreadyGroups: []int{int(node())}, StorageFault: directive.CoordinatorAddress, DiskBytes: signed(), FreeBytes: signed(), FaultyPeers: []topology.NodeID{node()},
			},
			Groups: []GroupReport{{}, {
				Group: int(node()), IsLeader: flag(), Serving: flag(), Term: unsigned(), Barrier: unsigned(), Voters: []topology.NodeID{node(), node()},
				MembershipVersion: unsigned(), Behind: []topology.NodeID{node()}, WaitingFor: []topology.NodeID{node()}, Series: signed(), DiskBytes: signed(),
			}},
		}
		if flag() {
			report.Progress.Slow = watermark.SlowProducers{Count: rapid.IntMin(1).Draw(t, "slow count"), OtherHold: signed()}
		}
		checkCodec(t, directive, directive.Encode(nil), DecodeDirective)
		checkCodec(t, report, report.Encode(nil), DecodeReport)
	})
}

func checkCodec[Message any](t *rapid.T, expected Message, data []byte, decode func([]byte) (Message, error)) {
	actual, err := decode(data)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	_, err = decode(data[:rapid.IntRange(0, len(data)-1).Draw(t, "size")])
	require.ErrorIs(t, err, wire.ErrMalformed)
}

func FuzzMessages(f *testing.F) {
	f.Add((&Directive{Round: 1}).Encode(nil))
	f.Add((&Report{ClusterID: "test", Node: 1, Term: 1, Round: 1, Groups: []GroupReport{{Group: 1, IsLeader: true, Serving: true}}}).Encode(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if directive, err := DecodeDirective(data); err == nil {
			var agent Agent
			agent.Receive(directive, 0)
			agent.Step(0)
		}
		if report, err := DecodeReport(data); err == nil {
			s := newScenario(t)
			s.driver.Receive(report, s.now)
			s.wait(5_000)
		}
	})
}
