package epoch

import (
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

const (
	messageVersion = 4
	// faultMessageVersion is that of a message that ends with its fault fields. They are omitted if all are zero.
	faultMessageVersion = 5
)

func newMessageEncoder(buffer []byte, hasFaultFields bool) *wire.Encoder {
	if hasFaultFields {
		return &wire.Encoder{Bytes: append(buffer, faultMessageVersion)}
	}
	return &wire.Encoder{Bytes: append(buffer, messageVersion)}
}

func newMessageDecoder(name string, data []byte) (decoder *wire.Decoder, hasFaultFields bool) {
	if len(data) > 0 && (data[0]&^watchMessageFlag == messageVersion || data[0]&^watchMessageFlag == faultMessageVersion) {
		return wire.NewDecoder(data[1:]), data[0]&^watchMessageFlag == faultMessageVersion
	}
	decoder = wire.NewDecoder(data)
	decoder.Version(name, messageVersion)
	return decoder, false
}

// Directive is the coordinator's message to one node in one round. It states the goal, not a step,
// so directives may be lost, repeated or reordered. Its epochs are committed in the metadata log,
// so the directive of a deposed coordinator is harmless.
//
//	+---------+--------------------------------------------+---------+--------------------------+
//	| version | cluster, address, node, term, round, time  | Request | Opened, Advance,         |
//	| 1 byte  |                                            |         | Published                |
//	+---------+--------------------------------------------+---------+--------------------------+
//	| CatalogVersion | Delta (blob) | count | group, successor ...  |
//	+----------------+--------------+-------+-----------------------+
//
// Request.FaultEnd and ClockSpread follow, unless both are zero.
type Directive struct {
	ClusterID          string
	CoordinatorAddress string
	To                 topology.NodeID
	Term, Round        uint64
	SentAt             int64 // on the coordinator's monotonic clock
	Request            watermark.Request
	// ClockSpread is the upper median of the nodes' clocks minus Request.Clock, or
	// UncalibratedClock.
	ClockSpread int64
	// Opened is the epoch whose barrier each leader must append.
	Opened metadata.Opened
	// Advance is the epoch to which summary owners must advance.
	Advance   topology.Epoch
	Published metadata.Published

	CatalogVersion uint64
	// Delta is an encoded metadata.Delta, if the node is known to be behind.
	Delta     []byte
	Transfers []Transfer
	// Watched is that of the newest epoch for which all partitions have reported it, or nil.
	Watched *topology.WatchedTimes
}

// UncalibratedClock is the ClockSpread of a coordinator that has not yet compared its clock with others.
const UncalibratedClock = -1

// Transfer asks a node to hand over the leadership of a group.
type Transfer struct {
	Group     int
	Successor topology.NodeID
}

// Report is a node's state. A node sends one per directive, and another when it completes work or
// gains a leadership afterwards.
//
//	+---------+-----------------------------------------------------+----------+----------------+
//	| version | cluster, node, round, sequence, clock, catalog,     | Progress | count | groups |
//	| 1 byte  | advanced, Condition, rate, cutoff, settings, times  |          |                |
//	+---------+-----------------------------------------------------+----------+----------------+
//
// Refusals and Progress.Slow follow, unless both are zero.
type Report struct {
	ClusterID string
	Node      topology.NodeID
	// Term and Round are those of the newest directive; Sequence orders the reports for it.
	Term, Round, Sequence uint64
	Clock                 int64 // the node's wall clock
	CatalogVersion        uint64
	Advanced              uint64 // the newest epoch for which Advance has returned
	// AdvanceTime is the duration of the last Advance, or of the running one if that is longer.
	AdvanceTime int64
	// EchoedTime is the newest directive's SentAt plus the time since its arrival.
	EchoedTime int64
	Condition
	// RequestRate is the number of client requests per second.
	RequestRate int64
	// CPUPercent is the recent use of the node's cores, from 0 to 100.
	CPUPercent int64
	// SizeCutoff is the retention cutoff that the node's disk limit needs, NearSizeLimit, or 0.
	SizeCutoff int64
	// Retention and Lateness are the node's settings, in milliseconds.
	Retention, Lateness int64
	// Progress covers the partitions in Groups that are Serving.
	Progress watermark.Progress
	Refusals watermark.Refusals
	// Groups lists the groups that the node leads, and those in which it waits for other nodes.
	Groups []GroupReport
	// Watched, unless it is nil, covers the partitions of WatchedGroups.
	Watched       *topology.WatchedTimes
	WatchedGroups []int
}

// Condition is the state of a node's replicas, disk and links.
type Condition struct {
	// UnreadyGroups lists the groups whose local replica should vote, but has failed or is catching up.
	UnreadyGroups []int
	// StorageFault says why the node cannot store new entries, or is empty.
	StorageFault string
	// DiskBytes is the size of the sample files, and FreeBytes the space left beside them. Either can be UnknownSize.
	DiskBytes, FreeBytes int64
	// FaultyPeers lists the nodes to which the direct link fails or loses packets, dead ones included.
	FaultyPeers []topology.NodeID
}

// GroupReport is a node's state in one group.
type GroupReport struct {
	Group    int
	IsLeader bool
	Serving  bool // the leader can take writes
	Term     uint64
	Barrier  uint64 // the newest epoch whose barrier is known to be committed
	// Voters, which includes demoted ones, is set if it differs from the node's catalog.
	Voters            []topology.NodeID
	MembershipVersion uint64
	// Behind lists the learners and the stalled voters.
	Behind            []topology.NodeID
	WaitingFor        []topology.NodeID
	Series, DiskBytes int64 // or UnknownSize
}

// Encode appends the directive to buffer.
func (d *Directive) Encode(buffer []byte) []byte {
	isExtended := d.Request.FaultEnd != 0 || d.ClockSpread != 0
	encoder := newMessageEncoder(buffer, isExtended)
	encoder.Text(d.ClusterID)
	encoder.Text(d.CoordinatorAddress)
	encodeUnsigned(encoder, uint64(d.To), d.Term, d.Round)
	encoder.Varint(d.SentAt)
	d.Request.Encode(encoder)
	encodeEpoch(encoder, d.Opened.Epoch)
	encoder.Varint(d.Opened.LiveWatermark)
	encoder.Varint(d.Opened.Lateness)
	encoder.Varint(d.Opened.RetentionCutoff)
	encodeEpoch(encoder, d.Advance)
	EncodePublished(encoder, d.Published)
	encoder.Uvarint(d.CatalogVersion)
	encoder.Blob(d.Delta)
	encoder.Count(len(d.Transfers))
	for _, transfer := range d.Transfers {
		encodeUnsigned(encoder, uint64(transfer.Group), uint64(transfer.Successor))
	}
	if isExtended {
		encoder.Varint(d.Request.FaultEnd)
		encoder.Varint(d.ClockSpread)
	}
	encodeWatchedTimes(encoder, len(buffer), d.Watched, nil)
	return encoder.Bytes
}

// DecodeDirective reads a directive. Its Delta aliases data.
func DecodeDirective(data []byte) (Directive, error) {
	decoder, isExtended := newMessageDecoder("directive", data)
	d := Directive{
		ClusterID: decoder.Text(), CoordinatorAddress: decoder.Text(),
		To: topology.NodeID(decoder.Uvarint()), Term: decoder.Uvarint(), Round: decoder.Uvarint(),
		SentAt: decoder.Varint(), Request: watermark.DecodeRequest(decoder),
		Opened:  metadata.Opened{Epoch: decodeEpoch(decoder), LiveWatermark: decoder.Varint(), Lateness: decoder.Varint(), RetentionCutoff: decoder.Varint()},
		Advance: decodeEpoch(decoder), Published: DecodePublished(decoder), CatalogVersion: decoder.Uvarint(),
	}
	if delta := decoder.Blob(); len(delta) > 0 {
		d.Delta = delta
	}
	for range decoder.Count() {
		d.Transfers = append(d.Transfers, Transfer{Group: int(uint32(decoder.Uvarint())), Successor: topology.NodeID(decoder.Uvarint())})
	}
	if isExtended {
		d.Request.FaultEnd, d.ClockSpread = decoder.Varint(), decoder.Varint()
	}
	d.Watched, _ = decodeWatchedTimes(decoder, data)
	return d, decoder.Finish()
}

// Encode appends the report to buffer.
func (r *Report) Encode(buffer []byte) []byte {
	hasRefusals := r.Refusals != watermark.Refusals{} || r.Progress.Slow.Count != 0
	encoder := newMessageEncoder(buffer, hasRefusals)
	encoder.Text(r.ClusterID)
	encodeUnsigned(encoder, uint64(r.Node), r.Term, r.Round, r.Sequence)
	encoder.Varint(r.Clock)
	encodeUnsigned(encoder, r.CatalogVersion, r.Advanced)
	encodeIDs(encoder, r.UnreadyGroups)
	encoder.Text(r.StorageFault)
	encodeIDs(encoder, r.FaultyPeers)
	for _, value := range []int64{r.DiskBytes, r.FreeBytes, r.RequestRate, r.CPUPercent, r.SizeCutoff, r.Retention, r.Lateness, r.AdvanceTime, r.EchoedTime} {
		encoder.Varint(value)
	}
	r.Progress.Encode(encoder)
	encoder.Count(len(r.Groups))
	for _, group := range r.Groups {
		encoder.Uvarint(uint64(group.Group))
		encoder.Bool(group.IsLeader)
		encoder.Bool(group.Serving)
		encodeUnsigned(encoder, group.Term, group.Barrier)
		encodeIDs(encoder, group.Voters)
		encoder.Uvarint(group.MembershipVersion)
		encodeIDs(encoder, group.Behind)
		encodeIDs(encoder, group.WaitingFor)
		encoder.Varint(group.Series)
		encoder.Varint(group.DiskBytes)
	}
	if hasRefusals {
		encoder.Bool(r.Refusals.IsRecent)
		encoder.Bool(r.Refusals.HasNewRequest)
		encoder.Bool(r.Refusals.HasSlowWrite)
		encoder.Varint(r.Refusals.Oldest)
		encoder.Varint(r.Refusals.Duration)
		encoder.Varint(int64(r.Progress.Slow.Count))
		encoder.Varint(r.Progress.Slow.OtherHold)
	}
	encodeWatchedTimes(encoder, len(buffer), r.Watched, r.WatchedGroups)
	return encoder.Bytes
}

// DecodeReport reads a report.
func DecodeReport(data []byte) (Report, error) {
	decoder, hasRefusals := newMessageDecoder("report", data)
	r := Report{
		ClusterID: decoder.Text(), Node: topology.NodeID(decoder.Uvarint()),
		Term: decoder.Uvarint(), Round: decoder.Uvarint(), Sequence: decoder.Uvarint(),
		Clock: decoder.Varint(), CatalogVersion: decoder.Uvarint(), Advanced: decoder.Uvarint(),
		Condition: Condition{
			UnreadyGroups: decodeIDs[int](decoder), StorageFault: decoder.Text(), FaultyPeers: decodeNodes(decoder),
			DiskBytes: decoder.Varint(), FreeBytes: decoder.Varint(),
		},
		RequestRate: decoder.Varint(), CPUPercent: decoder.Varint(),
		SizeCutoff: decoder.Varint(), Retention: decoder.Varint(), Lateness: decoder.Varint(),
		AdvanceTime: decoder.Varint(), EchoedTime: decoder.Varint(), Progress: watermark.DecodeProgress(decoder),
	}
	for range decoder.Count() {
		r.Groups = append(r.Groups, GroupReport{
			Group: int(uint32(decoder.Uvarint())), IsLeader: decoder.Bool(), Serving: decoder.Bool(),
			Term: decoder.Uvarint(), Barrier: decoder.Uvarint(), Voters: decodeNodes(decoder), MembershipVersion: decoder.Uvarint(),
			Behind: decodeNodes(decoder), WaitingFor: decodeNodes(decoder), Series: decoder.Varint(), DiskBytes: decoder.Varint(),
		})
	}
	if hasRefusals {
		r.Refusals = watermark.Refusals{IsRecent: decoder.Bool(), HasNewRequest: decoder.Bool(), HasSlowWrite: decoder.Bool(), Oldest: decoder.Varint(), Duration: decoder.Varint()}
		r.Progress.Slow = watermark.SlowProducers{Count: int(decoder.Varint()), OtherHold: decoder.Varint()}
	}
	r.Watched, r.WatchedGroups = decodeWatchedTimes(decoder, data)
	return r, decoder.Finish()
}

// EncodePublished appends the number, the watermark, the two producer counts and the lateness as varints.
// If there is a fault, the lateness is complemented, which makes it negative, and the fault follows.
// Its ServedAt is complemented if a RefusedAt follows the outages.
func EncodePublished(encoder *wire.Encoder, published metadata.Published) {
	encodeEpoch(encoder, published.Epoch)
	encoder.Varint(int64(published.Producers))
	encoder.Varint(int64(published.LaggingProducers))
	if published.Fault == (topology.Fault{}) {
		encoder.Varint(published.Lateness)
		return
	}
	encoder.Varint(^published.Lateness)
	encoder.Varint(published.Fault.Watermark)
	encoder.Varint(published.Fault.End)
	if published.Fault.RefusedAt != 0 {
		published.Fault.ServedAt = ^published.Fault.ServedAt
	}
	encoder.Varint(published.Fault.ServedAt)
	for _, outage := range published.Fault.Outages {
		encoder.Varint(outage.Start)
		encoder.Varint(outage.End)
	}
	if published.Fault.RefusedAt != 0 {
		encoder.Varint(published.Fault.RefusedAt)
	}
}

// DecodePublished reads the result of EncodePublished.
func DecodePublished(decoder *wire.Decoder) metadata.Published {
	published := metadata.Published{Epoch: decodeEpoch(decoder), Producers: int(decoder.Varint()), LaggingProducers: int(decoder.Varint()), Lateness: decoder.Varint()}
	if published.Lateness < 0 {
		published.Lateness, published.Fault = ^published.Lateness, topology.Fault{Watermark: decoder.Varint(), End: decoder.Varint(), ServedAt: decoder.Varint()}
		for index := range published.Fault.Outages {
			published.Fault.Outages[index] = topology.Outage{Start: decoder.Varint(), End: decoder.Varint()}
		}
		if published.Fault.ServedAt < 0 {
			published.Fault.ServedAt, published.Fault.RefusedAt = ^published.Fault.ServedAt, decoder.Varint()
		}
	}
	return published
}

func encodeEpoch(encoder *wire.Encoder, epoch topology.Epoch) {
	encoder.Uvarint(epoch.Number)
	encoder.Varint(epoch.Watermark)
}

func decodeEpoch(decoder *wire.Decoder) topology.Epoch {
	return topology.Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()}
}

func encodeUnsigned(encoder *wire.Encoder, values ...uint64) {
	for _, value := range values {
		encoder.Uvarint(value)
	}
}

func encodeIDs[ID int | topology.NodeID](encoder *wire.Encoder, ids []ID) {
	encoder.Count(len(ids))
	for _, id := range ids {
		encoder.Uvarint(uint64(id))
	}
}

func decodeIDs[ID int | topology.NodeID](decoder *wire.Decoder) (ids []ID) {
	for range decoder.Count() {
		ids = append(ids, ID(uint32(decoder.Uvarint())))
	}
	return ids
}

func decodeNodes(decoder *wire.Decoder) []topology.NodeID { return decodeIDs[topology.NodeID](decoder) }
