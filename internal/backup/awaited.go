package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"sync"

	"panedb/internal/backup/anyreplica"
	"panedb/internal/backup/repository"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/panics"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// The messages of resumedMethod, which needs topology.ClusterVersion6. The reply has the producers that have resumed:
//
//	request = version:byte partition maxTime count producer*
//	reply   = version:byte count producer*
const (
	resumedMethod  = "backup.resumed"
	resumedVersion = 1
)

// awaitedSenders is the document metadata.RestoreKey. The zero value awaits none.
type awaitedSenders struct {
	watermark.Restore
	// Producers, unless it is empty, has all of the backup's. The wait ends early once they have resumed.
	Producers []uint64 `json:"producers,omitempty"`
	// ImportedTimes holds the newest imported timestamp after ResumeTime of each of those.
	ImportedTimes map[uint64]int64 `json:"importedTimes,omitempty"`
}

// estimateSenders is for a backup that does not state a ResumeTime. An idle watermark is up to half a lateness window after the last sample.
func estimateSenders(backupWatermark int64) awaitedSenders {
	if backupWatermark == 0 {
		return awaitedSenders{}
	}
	return awaitedSenders{Restore: watermark.Restore{Watermark: backupWatermark, ResumeTime: backupWatermark - topology.MaxLateness/2}}
}

// describeSenders also reports whether the backup states where they continue.
func describeSenders(backup *repository.Manifest) (senders awaitedSenders, isExact bool) {
	var all watermark.Resumption
	for _, checkpoint := range backup.Partitions {
		all.Merge(checkpoint.Resumption)
	}
	var inherited awaitedSenders // The source may itself have been restored, and still be waiting.
	if json.Unmarshal(backup.Documents[metadata.RestoreKey], &inherited) == nil {
		all.Merge(watermark.Resumption{ResumeTime: inherited.ResumeTime, Producers: inherited.Producers, ProducerCount: cmp.Or(len(inherited.Producers), watermark.MaxListedProducers+1)})
	}
	if all.ProducerCount == 0 && backup.ClusterVersion >= topology.ClusterVersion6 {
		return awaitedSenders{}, false
	}
	senders = estimateSenders(findLastBarrier(backup).Watermark)
	// A watermark that is old beside a current sample was held, and so can be a whole lateness window after a sender.
	if currentTime := backup.CreatedAt - maxWatermarkAge; all.ResumeTime == 0 && senders.Watermark != 0 && senders.Watermark < currentTime-maxWatermarkAge && describeBackup(backup).NewestTime >= currentTime {
		all.ResumeTime = senders.Watermark - max(backup.Lateness, topology.MaxLateness)
	}
	senders.ResumeTime, senders.Producers = cmp.Or(all.ResumeTime, senders.ResumeTime), slices.Compact(slices.Sorted(slices.Values(all.Producers)))
	return senders, all.ResumeTime != 0
}

func (a awaitedSenders) getLimit(lateness, historyEnd int64) int64 {
	return a.GetLimit(watermark.Config{PaneWidth: topology.PaneWidth, Lateness: lateness}, historyEnd)
}

func (s *Service) getSenderLimit(senders awaitedSenders, published topology.Published) int64 {
	historyEnd, _ := s.config.Coordinator.GetDocument(metadata.HistoryEndKey)
	return senders.getLimit(published.GetLateness(), metadata.ParseTimeDocument(historyEnd))
}

// awaitSenders holds the watermark for senders, unless it is current, and so has its own, or has passed their limit.
func (s *Service) awaitSenders(ctx context.Context, published topology.Published, senders awaitedSenders) error {
	isCurrent := watermark.Request{Clock: s.config.Coordinator.GetClusterTime().UnixMilli()}.IsCurrent(published.Watermark)
	isEmpty := senders.Restore == watermark.Restore{}
	if published.Watermark != 0 && (isEmpty || isCurrent || published.Watermark > s.getSenderLimit(senders, published)) {
		return nil
	}
	var encoded []byte
	if !isEmpty {
		encoded, _ = json.Marshal(senders) // Integers and their containers always marshal.
	}
	return s.updateDocument(ctx, metadata.RestoreKey, func([]byte) []byte { return encoded })
}

// checkAwaitedSenders empties metadata.RestoreKey once the watermark has passed its limit, or its producers have resumed.
// Only the live node with the lowest ID does that. After an error, the next call repeats it.
func (s *Service) checkAwaitedSenders(ctx context.Context) error {
	cluster := s.config.Coordinator
	encoded, _ := cluster.GetDocument(metadata.RestoreKey)
	if len(encoded) == 0 {
		return nil
	}
	for id, node := range cluster.Map().Nodes {
		if node.Alive && id < cluster.LocalNode() {
			return nil
		}
	}
	var senders awaitedSenders
	if err := json.Unmarshal(encoded, &senders); err != nil {
		return err
	}
	published := cluster.GuessEpoch()
	if limit := s.getSenderLimit(senders, published); published.Watermark <= limit {
		if published.Watermark == 0 || len(senders.Producers) == 0 || published.Producers < len(senders.Producers) {
			return nil
		} else if count, err := s.countResumedProducers(ctx, senders.Producers, limit); err != nil || count < len(senders.Producers) {
			return err
		}
	}
	_, err := cluster.ReplaceDocument(ctx, metadata.RestoreKey, encoded, nil)
	return err
}

// countResumedProducers counts those that have begun with a sample at or before maxTime, in any partition.
func (s *Service) countResumedProducers(ctx context.Context, producers []uint64, maxTime int64) (int, error) {
	var mutex sync.Mutex
	resumed := map[uint64]bool{}
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(maxConcurrentExtentCalls)
	for id := range topology.PartitionID(len(s.config.Coordinator.Map().Partitions)) {
		group.Go(func() error {
			encoder := wire.Encoder{Bytes: []byte{resumedVersion}}
			encoder.Uint32(uint32(id))
			encoder.Varint(maxTime)
			wire.EncodeList(&encoder, producers, (*wire.Encoder).Uvarint)
			reply, err := anyreplica.Call(ctx, s.config.Coordinator, s.config.Transport, id, resumedMethod, encoder.Bytes)
			if err != nil {
				return err
			}
			decoder := wire.NewDecoder(reply)
			decoder.Version(resumedMethod, resumedVersion)
			mutex.Lock()
			defer mutex.Unlock()
			for _, producer := range wire.DecodeList(decoder, (*wire.Decoder).Uvarint) {
				resumed[producer] = true
			}
			return decoder.Finish()
		})
	}
	err := group.Wait()
	return len(resumed), err
}

func (s *Service) handlePeerResumed(_ context.Context, data []byte) ([]byte, error) {
	decoder := wire.NewDecoder(data)
	decoder.Version(resumedMethod, resumedVersion)
	id, maxTime, producers := topology.PartitionID(decoder.Uint32()), decoder.Varint(), wire.DecodeList(decoder, (*wire.Decoder).Uvarint)
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	local, err := s.config.Partitions.Get(id)
	if err != nil {
		return nil, err
	}
	encoder := wire.Encoder{Bytes: []byte{resumedVersion}}
	wire.EncodeList(&encoder, slices.DeleteFunc(producers, func(producer uint64) bool { return !local.HasResumed(producer, maxTime) }), (*wire.Encoder).Uvarint)
	return encoder.Bytes, nil
}
