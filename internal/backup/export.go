package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"panedb/internal/backup/anyreplica"
	"panedb/internal/backup/transfer"
	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of exportMethod. The reply is also the body of exportPath's response.
//
//	request = version:byte partition epoch watermark firstID minTime maxTime [pendingID lastPendingID [omitsSenders:byte [statePart:byte]]]
//	reply   = version:byte nextID oldestTime newestTime sampleCount blob(page)
const (
	exportMethod  = "backup.export"
	exportVersion = 1
	// wideReplyVersion has a nextID of 8 bytes instead of 4. It is used only for an ID that needs them.
	wideReplyVersion = 2
)

const (
	// A page ends with the series that takes it to one of these sizes.
	targetPageSamples = 512 << 10
	targetPageBytes   = 4 << 20
	seriesPerScan     = 64
	// maxExportedBytes bounds a page of several timestamps, so that a small node can restore it.
	maxExportedBytes = 3 * targetPageBytes
	// pageEncoderBytes estimates the memory of encoding and compressing a page.
	pageEncoderBytes = 3 * targetPageBytes
)

// ErrPartitionUnavailable reports that no replica could export a page.
var ErrPartitionUnavailable = errid.Define("backup-partition-unavailable", errid.Unavailable)

// exportRequest asks for the page that starts at firstID. Series IDs are equal on
// all replicas and at all epochs, so consecutive pages may come from any of them.
type exportRequest struct {
	partition        topology.PartitionID
	epoch            topology.Epoch
	firstID          store.SeriesID
	minTime, maxTime int64
	// These are the arguments of store.Reader.SelectPendingSamples. They are 0 before topology.ClusterVersion3.
	pendingID, lastPendingID int64
	// omitsSenders is set for the command of release 0.4.0, which cannot read them.
	omitsSenders bool
	// statePart, unless it is 0, asks for a state page. It needs topology.ClusterVersion4.
	statePart partition.StatePart
	// tenant needs topology.ClusterVersion5, unless it is tenant.Anonymous.
	tenant tenant.ID
	// The remaining fields are set by the exporting process.
	// refusesTenants is set for the command of an earlier release, which knows only tenant.Anonymous.
	refusesTenants bool
	// findSenders is optional.
	findSenders func([]store.SeriesID) []partition.SenderID
}

type exportReply struct {
	// nextID starts the next page. It is store.NoSeries after the last.
	nextID store.SeriesID
	// oldestTime is at most the oldest timestamp of the partition.
	oldestTime int64
	// newestTime is the newest timestamp of the page.
	newestTime  int64
	sampleCount int64
	page        []byte
}

func (r exportReply) encode() []byte {
	var encoder wire.Encoder
	if r.nextID >= store.LegacyEndID && r.nextID != store.NoSeries {
		encoder.Byte(wideReplyVersion)
		encoder.Uint64(r.nextID)
	} else {
		encoder.Byte(exportVersion)
		encoder.Uint32(uint32(r.nextID))
	}
	encoder.Varint(r.oldestTime)
	encoder.Varint(r.newestTime)
	encoder.Varint(r.sampleCount)
	encoder.Blob(r.page)
	return encoder.Bytes
}

func decodeExportReply(data []byte) (exportReply, error) {
	decoder := wire.NewDecoder(data)
	nextID := store.NoSeries
	if len(data) > 0 && data[0] == wideReplyVersion {
		decoder.Byte()
		nextID = decoder.Uint64()
	} else {
		decoder.Version(exportMethod, exportVersion)
		if id := store.SeriesID(decoder.Uint32()); id != store.LegacyEndID {
			nextID = id
		}
	}
	reply := exportReply{nextID, decoder.Varint(), decoder.Varint(), decoder.Varint(), decoder.Blob()}
	return reply, decoder.Finish()
}

func (s *Service) exportFromAnyReplica(ctx context.Context, request exportRequest) ([]byte, error) {
	encoder := wire.Encoder{Bytes: []byte{exportVersion}}
	encoder.Uint32(uint32(request.partition))
	request.tenant.Encode(&encoder)
	encoder.Uvarint(request.epoch.Number)
	encoder.Varint(request.epoch.Watermark)
	store.EncodeID(&encoder, request.firstID)
	encoder.Varint(request.minTime)
	encoder.Varint(request.maxTime)
	if request.lastPendingID != 0 || request.omitsSenders || request.statePart != 0 {
		encoder.Varint(request.pendingID)
		encoder.Varint(request.lastPendingID)
	}
	if request.omitsSenders || request.statePart != 0 {
		encoder.Bool(request.omitsSenders)
	}
	if request.statePart != 0 {
		encoder.Byte(byte(request.statePart))
	}

	reply, err := anyreplica.Call(ctx, s.config.Coordinator, s.config.Transport, request.partition, exportMethod, encoder.Bytes)
	if err != nil && !errors.Is(err, store.ErrMemoryLimit) && !errors.Is(err, ErrInvalid) {
		return nil, ErrPartitionUnavailable.Errorf("no replica can export partition %d at epoch %d: %v", request.partition, request.epoch.Number, err)
	}
	return reply, err
}

func (s *Service) handlePeerExport(ctx context.Context, data []byte) ([]byte, error) {
	decoder := wire.NewDecoder(data)
	decoder.Version(exportMethod, exportVersion)
	request := exportRequest{
		partition: topology.PartitionID(decoder.Uint32()), tenant: tenant.Decode(decoder), epoch: topology.Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()},
		firstID: store.DecodeID(decoder), minTime: decoder.Varint(), maxTime: decoder.Varint(),
	}
	if len(decoder.Rest()) > 0 {
		request.pendingID, request.lastPendingID = decoder.Varint(), decoder.Varint()
	}
	request.omitsSenders = len(decoder.Rest()) > 0 && decoder.Bool()
	if len(decoder.Rest()) > 0 {
		request.statePart = partition.StatePart(decoder.Byte())
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	release, err := transfer.AcquireSlot(ctx, s.exportSlots)
	if err != nil {
		return nil, err
	}
	defer release()
	memory := s.memory.NewReservation()
	defer memory.Close()
	if err := memory.Grow(pageEncoderBytes); err != nil {
		return nil, err
	}
	request.omitsSenders = request.omitsSenders || s.config.Coordinator.Map().ClusterVersion < topology.ClusterVersion3
	request.refusesTenants = request.pendingID == 0
	reply, err := exportFromSet(ctx, s.config.Partitions, request)
	return reply.encode(), err
}

// exportFromSet returns a page of the replica in set.
func exportFromSet(ctx context.Context, set *partition.Set, request exportRequest) (exportReply, error) {
	local, err := set.Get(request.partition)
	if err != nil {
		return exportReply{}, err
	}
	reader, err := set.OpenReader(ctx, request.partition, request.epoch, request.tenant)
	if err != nil {
		return exportReply{}, err
	}
	defer reader.Close()
	if request.maxTime > request.epoch.Watermark {
		reader.IncludeOpenPanes()
	}
	if request.refusesTenants {
		if tenants, err := reader.ListTenants(); err != nil || len(tenants) > 1 {
			return exportReply{}, cmp.Or(err, ErrInvalid.Errorf("the cluster has tenants, which the backup of an earlier release would omit; run the command of this release"))
		}
	}
	if request.statePart != 0 {
		return exportStatePage(reader, local, request)
	}
	// A backlog can double only the samples that are near the lateness window.
	if !request.omitsSenders && request.maxTime >= request.epoch.Watermark-local.GetLateness()-sliceWidth {
		request.findSenders = local.FindSenders
	} else if !request.omitsSenders && local.HasPastSenders() { // A restore does not compare the samples of one sender.
		request.findSenders = local.FindSoleSenders
	}
	return exportPage(reader, request)
}

// exportPage returns store.ErrMemoryLimit if the first series needs a shorter time range.
func exportPage(reader *store.Reader, request exportRequest) (exportReply, error) {
	reply := exportReply{nextID: store.NoSeries, oldestTime: reader.GetOldestTime(), newestTime: math.MinInt64}
	ids, minTime, maxTime := reader.SelectPendingSamples(uint64(request.pendingID), uint64(request.lastPendingID), request.minTime, request.maxTime)
	start, _ := slices.BinarySearch(ids, request.firstID)
	encoder, senders := &pageEncoder{hasSenders: request.findSenders != nil}, make([]partition.SenderID, seriesPerScan)
	for batch := range slices.Chunk(ids[start:], seriesPerScan) {
		if encoder.hasSenders {
			senders = request.findSenders(batch)
		}
		err := reader.Scan(batch, minTime, maxTime, func(index int, samples *store.Samples) {
			isFull := reply.nextID != store.NoSeries || reply.sampleCount >= targetPageSamples || len(encoder.body.Bytes) >= targetPageBytes
			if isFull || countFittingHistograms(samples.Histograms, maxExportedBytes-len(encoder.body.Bytes)) < len(samples.Histograms) {
				reply.nextID = min(reply.nextID, batch[index])
				return
			}
			encoder.addSeries(Series{reader.Labels(batch[index]), samples.Timestamps, samples.Values, samples.Histograms, senders[index]})
			reply.sampleCount += int64(len(samples.Timestamps))
			reply.newestTime = max(reply.newestTime, samples.Timestamps[len(samples.Timestamps)-1])
		})
		if err != nil {
			return reply, err
		}
		if reply.nextID != store.NoSeries {
			break
		}
	}
	if size := len(encoder.body.Bytes); size > maxPageBytes {
		return reply, ErrInvalid.Errorf("a page of partition %d has %d bytes, over the format's limit of %d", request.partition, size, maxPageBytes)
	}
	if reply.sampleCount > 0 {
		reply.page = encoder.finish()
	} else if reply.nextID != store.NoSeries {
		return reply, store.ErrMemoryLimit.Errorf("the native histograms of one series exceed the %d bytes of a page; select a shorter time range", maxExportedBytes)
	}
	return reply, reader.Err()
}
