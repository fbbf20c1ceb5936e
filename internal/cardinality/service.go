// Package cardinality serves /api/v1/status/tsdb: a tenant's series in the whole cluster that have
// a recent sample, counted by metric, job and label at one epoch.
package cardinality

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"panedb/internal/api"
	"panedb/internal/backup/anyreplica"
	"panedb/internal/coordinator"
	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/rpc"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of countMethod:
//
//	request = version:byte partition:u32 epoch watermark tenant
//	reply   = version:byte counts
const (
	countMethod  = "admin.cardinality"
	countVersion = 1
)

const (
	// recentWidth is the range before the watermark in which a counted series has a sample.
	recentWidth = int64(5 * time.Minute / time.Millisecond)
	// maxConcurrentPartitions bounds the partitions that a node requests, and those that it counts, at a time.
	maxConcurrentPartitions = 2
)

// ErrPartitionUnavailable reports that no replica could count the series of a partition.
var ErrPartitionUnavailable = errid.Define("cardinality-partition-unavailable", errid.Unavailable)

// Config holds the services of the node.
type Config struct {
	Coordinator *coordinator.Service
	Transport   *rpc.Transport
	Partitions  *partition.Set
}

type service struct {
	config Config
	// A node builds one report at a time, which bounds the memory of the tables.
	reportSlots, countSlots *semaphore.Weighted
}

// Register serves the endpoint on server and the peer method on config.Transport.
func Register(server *api.Server, config Config) {
	s := &service{config, semaphore.NewWeighted(1), semaphore.NewWeighted(maxConcurrentPartitions)}
	config.Transport.Handle(countMethod, s.countPartition)
	server.HandleData(api.Read, "GET /api/v1/status/tsdb", s.serveReport)
}

func (s *service) serveReport(r *http.Request) (any, error) {
	limit, err := strconv.Atoi(cmp.Or(r.Form.Get("limit"), "10"))
	if err != nil || limit < 1 || limit > maxTableLength {
		return nil, api.ErrInvalidParameter.Errorf(`invalid parameter "limit": got %.100q, expected 1 to %d`, r.Form.Get("limit"), maxTableLength)
	}
	if err := s.reportSlots.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer s.reportSlots.Release(1)
	published, err := s.config.Coordinator.ReadEpoch(r.Context())
	if err != nil {
		return nil, err
	}
	total, err := s.countCluster(r.Context(), published.Epoch)
	if err != nil {
		return nil, err
	}
	report := total.buildReport(limit)
	report.HeadStats.MinTime, report.HeadStats.MaxTime = max(published.Watermark-recentWidth+1, 0), published.Watermark
	return report, nil
}

func (s *service) countCluster(ctx context.Context, epoch topology.Epoch) (*counts, error) {
	var mutex sync.Mutex
	total := newCounts()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentPartitions)
	for id := range topology.PartitionID(len(s.config.Coordinator.Map().Partitions)) {
		group.Go(func() error {
			request := wire.Encoder{Bytes: []byte{countVersion}}
			request.Uint32(uint32(id))
			request.Uvarint(epoch.Number)
			request.Varint(epoch.Watermark)
			tenant.FromContext(ctx).Encode(&request)
			reply, err := anyreplica.Call(ctx, s.config.Coordinator, s.config.Transport, id, countMethod, request.Bytes)
			if err != nil {
				return ErrPartitionUnavailable.Errorf("cannot count the series of partition %d at epoch %d: %v", id, epoch.Number, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			decoder := wire.NewDecoder(reply)
			decoder.Version(countMethod, countVersion)
			total.mergeEncoded(decoder)
			return decoder.Finish()
		})
	}
	return total, group.Wait()
}

func (s *service) countPartition(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version(countMethod, countVersion)
	id, epoch := topology.PartitionID(decoder.Uint32()), topology.Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()}
	tenantID := tenant.Decode(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	if err := s.countSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.countSlots.Release(1)
	reader, err := s.config.Partitions.OpenReader(ctx, id, epoch, tenantID)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	local := newCounts()
	seriesCount, err := reader.CountSeriesByLabel(epoch.Watermark-recentWidth+1, epoch.Watermark, local.addLabel)
	if err != nil {
		return nil, err
	}
	local.seriesCount = int64(seriesCount)
	reply := wire.Encoder{Bytes: []byte{countVersion}}
	local.encode(&reply)
	return reply.Bytes, nil
}
