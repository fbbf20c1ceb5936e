package ingest

import (
	"context"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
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

// RemoveForeignIdentities takes the merge switch of the source of validated states. Between that and the switch of this
// cluster, the two give some deltas different identities. A delta without one is compared by its time and value instead.
// Only the record of a delta of a pair shows whether its identity is equal in both.
func (s *Service) RemoveForeignIdentities(states []SenderState, sourceSwitchTime int64) {
	switchTime, isChosen := s.getSwitchTime(&s.mergeSwitch)
	if !isChosen && s.config.View.Map().FoundingVersion >= s.mergeSwitch.version {
		switchTime = math.MinInt64
	}
	for index := range states {
		state := &states[index]
		hasOneWriter := !otlp.HasSeveralWriters(state.Labels)
		state.Encoded = partition.RemoveDeltaRecords(state.Encoded, min(switchTime, sourceSwitchTime), max(switchTime, sourceSwitchTime), hasOneWriter)
	}
}
