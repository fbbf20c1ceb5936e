package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"

	"panedb/internal/api"
	"panedb/internal/budget"
	"panedb/internal/coordinator/documents"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// dataDocumentKeys name the documents that describe the stored series. Each is a set of bits that writes only add to.
var dataDocumentKeys = []string{topology.DeltaNamesDocument, topology.DeltaMarkersDocument}

// clusterLayout is the reply of layoutPath.
type clusterLayout struct {
	PartitionLabel string `json:"partitionLabel"`
	// Replicas ascends for each partition.
	Replicas  [][]topology.NodeID      `json:"replicas"`
	IsAlive   map[topology.NodeID]bool `json:"isAlive"`
	Documents map[string][]byte        `json:"documents"`
	Tenants   []tenant.ID              `json:"tenants"`
	// Definitions is repository.Tenant.Definitions.
	Definitions json.RawMessage `json:"definitions,omitempty"`
	// ImportSources holds repository.Tenant.ImportSources by the name of the tenant.
	ImportSources map[string]map[string]string `json:"importSources,omitempty"`
	// RestoredBackups is that of repository.Manifest.
	RestoredBackups []string `json:"restoredBackups,omitempty"`
}

func (l clusterLayout) listNodes() []topology.NodeID { return slices.Sorted(maps.Keys(l.IsAlive)) }

func (s *Service) readLayout(r *http.Request) (any, error) {
	if _, err := s.config.Coordinator.SyncDocuments(r.Context()); err != nil {
		return nil, err
	}
	cluster := s.config.Coordinator.Map()
	layout := clusterLayout{PartitionLabel: cluster.PartitionLabel, IsAlive: map[topology.NodeID]bool{}, Documents: map[string][]byte{}}
	layout.Definitions, _ = json.Marshal(s.config.Rules.GetRuleSet().ListFileRules()) // Strings, integers and their containers always marshal.
	layout.Tenants, layout.RestoredBackups = s.config.Tenants.ListTenants(), s.getClaims().RestoredBackups
	if s.config.Tenants.HasClientsWithIgnoredHeader() {
		layout.Documents[topology.TenantHeaderIgnoredDocument] = []byte{1}
	}
	layout.ImportSources = map[string]map[string]string{}
	for _, owner := range layout.Tenants {
		if sources := s.listSources(owner); len(sources) > 0 {
			layout.ImportSources[owner.String()] = sources
		}
	}
	for _, placement := range cluster.Partitions {
		layout.Replicas = append(layout.Replicas, slices.Sorted(slices.Values(placement.Replicas)))
		for _, node := range placement.Replicas {
			layout.IsAlive[node] = cluster.Nodes[node].Alive
		}
	}
	for _, key := range slices.Concat(dataDocumentKeys, switchDocumentKeys, []string{metadata.RestoreKey}) {
		if value, _ := s.config.Coordinator.GetDocument(key); len(value) > 0 {
			layout.Documents[key] = value
		}
	}
	return layout, nil
}

func (s *session) fetchLayout(ctx context.Context) (layout clusterLayout, err error) {
	err = s.retry(ctx, func(ctx context.Context) error { return s.client.Call(ctx, http.MethodPost, layoutPath, nil, &layout) })
	return layout, err
}

// clusterUpdate is the body of updatePath. Each of its fields is optional, and can be sent again.
type clusterUpdate struct {
	// RestoreID is the restore that is still running.
	RestoreID int64 `json:"restoreId,omitempty"`
	// The cluster continues after LastEpoch and from MinWatermark, and adds the bits of Documents to its own.
	LastEpoch    uint64            `json:"lastEpoch,omitempty"`
	MinWatermark int64             `json:"minWatermark,omitempty"`
	Documents    map[string][]byte `json:"documents,omitempty"`
	// Tenants are those of the partitions that are to be installed.
	Tenants []string `json:"tenants,omitempty"`
	Backup  *Success `json:"backup,omitempty"`
}

func (s *Service) serveUpdate(w http.ResponseWriter, r *http.Request, memory *budget.Reservation) (_ []byte, err error) {
	ctx := r.Context()
	var update clusterUpdate
	if err := decodeRequest(w, r, memory, &update); err != nil {
		return nil, err
	} else if version := s.config.Coordinator.Map().ClusterVersion; version < topology.ClusterVersion5 {
		return nil, ErrInvalid.Errorf("%s needs cluster version %d, and the cluster is at %d", updatePath, topology.ClusterVersion5, version)
	}
	if update.RestoreID != 0 {
		err = s.config.Rules.RenewRestore(ctx, update.RestoreID)
	}
	for _, key := range dataDocumentKeys {
		if added := update.Documents[key]; err == nil && len(added) > 0 {
			err = s.updateDocument(ctx, key, func(previous []byte) []byte { return uniteBits(previous, added) })
		}
	}
	for index := 0; err == nil && index < len(update.Tenants); index++ {
		var id tenant.ID
		if id, err = tenant.Parse(update.Tenants[index]); err != nil {
			return nil, ErrInvalid.Errorf("%w", err)
		}
		err = s.config.Tenants.RegisterTenant(ctx, id)
	}
	if err == nil && update.LastEpoch != 0 {
		err = s.config.Coordinator.SkipEpochs(ctx, update.LastEpoch)
	}
	if err == nil && update.MinWatermark != 0 {
		err = s.config.Coordinator.AdvanceWatermark(ctx, update.MinWatermark)
	}
	if err == nil && update.Backup != nil {
		err = s.updateStatus(ctx, func(status *Status) { status.addSuccess(*update.Backup) })
	}
	return nil, err
}

func (s *session) sendUpdate(ctx context.Context, update clusterUpdate) error {
	body, _ := json.Marshal(update) // Strings, integers and their containers always marshal.
	_, err := s.send(ctx, http.MethodPost, updatePath, nil, body)
	return err
}

func uniteBits(first, second []byte) []byte {
	united := make([]byte, max(len(first), len(second)))
	copy(united, first)
	for index, bits := range second {
		united[index] |= bits
	}
	return united
}

// updateDocument commits the result of change, which it repeats after a concurrent update.
func (s *Service) updateDocument(ctx context.Context, key string, change func(previous []byte) []byte) error {
	for {
		previous, _ := s.config.Coordinator.GetDocument(key)
		value := change(previous)
		if bytes.Equal(value, previous) {
			return nil
		} else if isReplaced, err := s.config.Coordinator.ReplaceDocument(ctx, key, previous, value); isReplaced || err != nil {
			return err
		} else if _, err := s.config.Coordinator.SyncDocuments(ctx); err != nil {
			return err
		}
	}
}

// decodeRequest reads the JSON body of an admin call.
func decodeRequest(w http.ResponseWriter, r *http.Request, memory *budget.Reservation, request any) error {
	err := api.DecodeJSONBody(w, r, documents.MaxBytes, memory, request)
	if err != nil && !errors.Is(err, budget.ErrExhausted) {
		return ErrInvalid.Errorf("read the request: %w", err)
	}
	return err
}
