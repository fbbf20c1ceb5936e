package backup

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"panedb/internal/backup/anyreplica"
	"panedb/internal/backup/transfer"
	"panedb/internal/panics"
	"panedb/internal/partition"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The messages of extentMethod:
//
//	request = version:byte partition epoch
//	reply   = version:byte oldestTime newestTime retentionCutoff deletionCount
const (
	extentMethod  = "backup.extent"
	extentVersion = 1
)

// maxConcurrentExtentCalls bounds the partitions that are asked at a time.
const maxConcurrentExtentCalls = 16

// readExtent returns the extent of all partitions at an epoch.
func (s *Service) readExtent(r *http.Request) (any, error) {
	var epochNumber int64
	if err := parseIntegers(r.Form, map[string]*int64{"epoch": &epochNumber}); err != nil {
		return nil, err
	}
	return s.gatherExtent(r.Context(), uint64(epochNumber))
}

func (s *Service) gatherExtent(ctx context.Context, epochNumber uint64) (store.Extent, error) {
	total := store.EmptyExtent
	var mutex sync.Mutex
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(maxConcurrentExtentCalls)
	for id := range topology.PartitionID(len(s.config.Coordinator.Map().Partitions)) {
		group.Go(func() error {
			encoder := wire.Encoder{Bytes: []byte{extentVersion}}
			encoder.Uint32(uint32(id))
			encoder.Uvarint(epochNumber)
			reply, err := anyreplica.Call(ctx, s.config.Coordinator, s.config.Transport, id, extentMethod, encoder.Bytes)
			if err != nil {
				return ErrPartitionUnavailable.Errorf("no replica can read partition %d at epoch %d: %v", id, epochNumber, err)
			}
			decoder := wire.NewDecoder(reply)
			decoder.Version(extentMethod, extentVersion)
			mutex.Lock()
			defer mutex.Unlock()
			total.OldestTime, total.NewestTime = min(total.OldestTime, decoder.Varint()), max(total.NewestTime, decoder.Varint())
			total.RetentionCutoff = max(total.RetentionCutoff, decoder.Varint())
			total.DeletionCount += decoder.Uvarint()
			return decoder.Finish()
		})
	}
	err := group.Wait()
	return total, err
}

func (s *Service) handlePeerExtent(ctx context.Context, data []byte) ([]byte, error) {
	decoder := wire.NewDecoder(data)
	decoder.Version(extentMethod, extentVersion)
	id, epoch := topology.PartitionID(decoder.Uint32()), topology.Epoch{Number: decoder.Uvarint()}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	reader, err := s.config.Partitions.OpenReader(ctx, id, epoch, tenant.Anonymous)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	extent, encoder := reader.GetExtent(), wire.Encoder{Bytes: []byte{extentVersion}}
	encoder.Varint(extent.OldestTime)
	encoder.Varint(extent.NewestTime)
	encoder.Varint(extent.RetentionCutoff)
	encoder.Uvarint(extent.DeletionCount)
	return encoder.Bytes, nil
}

func (s *session) fetchExtent(ctx context.Context, epoch epochInfo) (extent store.Extent, err error) {
	err = s.retry(ctx, func(ctx context.Context) error {
		return s.client.Call(ctx, http.MethodPost, extentPath, formatIntegers(map[string]int64{"epoch": int64(epoch.Epoch)}), &extent)
	})
	return extent, err
}

// checkRetention returns ErrSamplesRefused if the sample at oldestTime has expired at epoch, or precedes the result of measureSizeCutoff.
// A cluster without a watermark accepts samples of any age, and expires them when it gets one.
func (s *session) checkRetention(ctx context.Context, epoch epochInfo, oldestTime, sizeCutoff int64) error {
	if sizeCutoff != 0 && sizeCutoff > oldestTime {
		return ErrSamplesRefused.Errorf("the samples before %s exceed the cluster's --retention-size, and expire; raise it", formatTime(sizeCutoff))
	}
	extent, err := s.fetchExtent(ctx, epoch)
	if err != nil {
		return err
	}
	return checkCutoff(extent, oldestTime)
}

func checkCutoff(extent store.Extent, oldestTime int64) error {
	if extent.RetentionCutoff <= oldestTime {
		return nil
	}
	return ErrSamplesRefused.Errorf("the samples before %s are older than the cluster's retention, and have expired; raise --retention or --retention-size",
		formatTime(extent.RetentionCutoff))
}

// measureSizeCutoff returns the highest transfer.Reply.SizeCutoff of the live nodes, which have yet to report the size of what the command has sent.
func (s *session) measureSizeCutoff(ctx context.Context, epoch epochInfo) (cutoff int64, err error) {
	if epoch.ClusterVersion < topology.ClusterVersion6 {
		return 0, nil
	}
	s = new(s.withTenant(""))
	err = s.retry(ctx, func(ctx context.Context) error {
		layout, err := s.fetchLayout(ctx)
		if err != nil {
			return err
		}
		nodes := slices.DeleteFunc(layout.listNodes(), func(node topology.NodeID) bool { return !layout.IsAlive[node] })
		cutoffs := make([]int64, len(nodes)+1)
		group := panics.Group{Group: new(errgroup.Group)}
		for index, node := range nodes {
			group.Go(func() error {
				reply, err := s.callNodeOnce(ctx, transfer.Request{Operation: transfer.Measure, Node: node, Session: partition.FormatStagingName(0)}, nil)
				cutoffs[index] = reply.SizeCutoff
				return err
			})
		}
		err = group.Wait()
		cutoff = slices.Max(cutoffs)
		return err
	})
	return cutoff, err
}
