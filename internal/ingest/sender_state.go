package ingest

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
	"panedb/internal/partition/delta"
	"panedb/internal/topology"
)

// SenderState is a result of partition.Replica.ExportSenderStates, with its series.
type SenderState struct {
	Labels  labels.Labels
	Encoded []byte
}

// RestoreSenderStates gives validated states to the series that an Append with labelSettings gives the samples
// of their labels. It skips the labels that Append refuses. It needs topology.ClusterVersion4. A retry is safe.
func (s *Service) RestoreSenderStates(ctx context.Context, states []SenderState, labelSettings int64) error {
	request, err := s.startTenantRequest(ctx)
	if err != nil {
		return err
	}
	defer request.release()
	request.acquireBuffer()
	request.applyOptions(AppendOptions{Imported: true, LabelSettings: labelSettings})
	output := &request.batch
	keys, encoded := map[topology.PartitionID][][]byte{}, map[topology.PartitionID][][]byte{}
	var deltaNames []string
	for _, state := range states {
		rowIndex := len(output.Rows)
		if err := request.addSamples([]Sample{{Labels: state.Labels, Timestamp: output.Now}}); err != nil {
			return err
		} else if rowIndex == len(output.Rows) {
			continue
		}
		row := &output.Rows[rowIndex]
		if _, err := request.getLabelLimits().ValidateKey(output.GetKey(row)); err == nil {
			keys[row.Partition], encoded[row.Partition] = append(keys[row.Partition], request.getStoredKey(output.GetKey(row))), append(encoded[row.Partition], state.Encoded)
			deltaNames = s.appendUnindexedName(deltaNames, output.GetKey(row))
		}
	}
	// The command creates the series, so the writes of their samples index no name.
	if err := s.indexDeltaNames(ctx, deltaNames); err != nil {
		return err
	}
	var shares []share
	for id := range keys {
		shares = append(shares, share{partition: id, command: partition.EncodeStateRestore(s.config.GetReplicaDeltas(), keys[id], encoded[id])})
	}
	return request.deliverShares(ctx, shares, s.config.Limits.Timeout)
}

// ConvertForeignIdentities takes the switches of the source of validated states, which are 0 if it had none. Between its merge
// switch and that of this cluster, the two give some deltas different identities. A record of that time stays if it shows
// that it is none of those, or if partitions can compare it as a former one. Any other delta is compared by time and value.
func (s *Service) ConvertForeignIdentities(states []SenderState, sourceIdentitySwitch, sourceMergeSwitch int64) {
	cluster := s.config.View.Map()
	getOwnSwitch := func(target *upgradeSwitch) int64 {
		if switchTime, isChosen := s.getSwitchTime(target); isChosen || cluster.FoundingVersion < target.version {
			return switchTime
		}
		return 0
	}
	mergeSwitch, minFormerTime := getOwnSwitch(&s.mergeSwitch), max(getOwnSwitch(&s.identitySwitch), sourceIdentitySwitch)
	if mergeSwitch == sourceMergeSwitch {
		return
	}
	isForeign := func(record delta.Record) bool {
		return (record.GetEnd() < mergeSwitch) != (record.GetEnd() < sourceMergeSwitch)
	}
	for index := range states {
		state := &states[index]
		state.Encoded = partition.ChangeDeltaRecords(state.Encoded, func(records []delta.Record) (kept []delta.Record) {
			hasSeveralWriters := otlp.HasSeveralWriters(state.Labels)
			hasChangedDelta := slices.ContainsFunc(records, func(record delta.Record) bool { return record.HasFormerIdentity() })
			for _, record := range records {
				switch {
				case !isForeign(record), record.Sender != 0 && record.Origin == 0 && !hasSeveralWriters, record.Sender == 0 && record.Check != 0 && !hasChangedDelta:
				case record.Sender == 0 && record.GetEnd() >= max(mergeSwitch, minFormerTime) && cluster.ClusterVersion >= topology.ClusterVersion8:
					record.MarkFormer()
				default:
					continue
				}
				kept = append(kept, record)
			}
			return kept
		})
	}
}
