package node

import (
	"net/http"
	"net/http/pprof"
	"strconv"

	"panedb/internal/api"
	"panedb/internal/backup"
	"panedb/internal/coordinator"
	"panedb/internal/partition"
	"panedb/internal/rules/recording"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// The paths of the cluster endpoints.
const (
	StatusPath      = "/api/v1/status/cluster"
	LaggingPath     = "/api/v1/status/lagging_producers"
	InitPath        = "/api/v1/admin/init"
	DrainPath       = "/api/v1/admin/nodes/drain"
	RemovePath      = "/api/v1/admin/nodes/remove"
	ForceRemovePath = "/api/v1/admin/nodes/force_remove"
)

const maxListedProducers = 500

// Status is the reply of StatusPath.
type Status struct {
	coordinator.Status
	recording.Operations
	Backups backup.Status `json:"backups,omitzero"`
}

// handleInit registers the only endpoint that a node serves before it has started.
func (n *Node) handleInit() {
	n.server.HandleData(api.Admin, "POST "+InitPath, func(r *http.Request) (any, error) {
		return nil, n.gate.Initialize(r.Context())
	})
}

func (n *Node) handleClusterEndpoints() {
	n.server.HandleData(api.ClusterRead, "GET "+StatusPath, func(r *http.Request) (any, error) {
		getStatus := n.coordinator.Status
		if r.Form.Get("confirm") == "true" {
			getStatus = n.coordinator.ConfirmStatus
		}
		status := getStatus(r.Context())
		if ids := tenant.ListFromContext(r.Context()); ids != nil {
			own := n.tenants.RestrictProducers(ids, partition.ProducerCounts{Total: status.Producers, Lagging: status.LaggingProducers, Silent: status.SilentProducers})
			status.Producers, status.LaggingProducers, status.SilentProducers = own.Total, own.Lagging, own.Silent
		}
		return Status{status, n.rules.ListOperations(r.Context()), n.backups.GetStatus()}, nil
	})
	n.server.HandleData(api.Read, "GET "+LaggingPath, func(r *http.Request) (any, error) {
		return n.coordinator.ListLaggingProducers(r.Context(), tenant.FromContext(r.Context()), maxListedProducers)
	})
	n.handleEachNode(DrainPath, func(r *http.Request, id topology.NodeID) error {
		return n.coordinator.SetDraining(r.Context(), id, r.Form.Get("cancel") != "true")
	})
	n.handleEachNode(RemovePath, func(r *http.Request, id topology.NodeID) error {
		return n.coordinator.RemoveNode(r.Context(), id)
	})
	n.server.HandleData(api.Admin, "POST "+ForceRemovePath, func(r *http.Request) (any, error) {
		confirm := r.Form.Get("confirm") == "true"
		if !r.Form.Has("node") {
			var barriers []topology.Epoch
			for _, local := range n.partitions.List() {
				barriers = append(barriers, local.LastBarrier())
			}
			return n.coordinator.RecoverDamagedLog(r.Context(), barriers, confirm)
		}
		ids, err := parseNodeIDs(r)
		if err != nil {
			return nil, err
		}
		return n.coordinator.ForceRemoveNodes(r.Context(), ids, confirm)
	})
}

// handleEachNode serves an admin call that changes each node of its form in turn.
func (n *Node) handleEachNode(path string, change func(*http.Request, topology.NodeID) error) {
	n.server.HandleData(api.Admin, "POST "+path, func(r *http.Request) (any, error) {
		ids, err := parseNodeIDs(r)
		for i := 0; err == nil && i < len(ids); i++ {
			err = change(r, ids[i])
		}
		return nil, err
	})
}

func parseNodeIDs(r *http.Request) ([]topology.NodeID, error) {
	var ids []topology.NodeID
	for _, text := range r.Form["node"] {
		id, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return nil, api.ErrInvalidParameter.Errorf(`invalid parameter "node": got %.100q, expected a node ID`, text)
		}
		ids = append(ids, topology.NodeID(id))
	}
	if len(ids) == 0 {
		return nil, api.ErrInvalidParameter.Errorf(`parameter "node" is required`)
	}
	return ids, nil
}

func (n *Node) handleProfiles() {
	n.server.HandleData(api.Admin, "GET /debug/routes", func(*http.Request) (any, error) { return n.server.ListRoutes(), nil })
	n.server.Handle(api.Admin, "GET /debug/pprof/", http.HandlerFunc(pprof.Index))
	n.server.Handle(api.Admin, "GET /debug/pprof/profile", http.HandlerFunc(pprof.Profile))
	n.server.Handle(api.Admin, "GET /debug/pprof/trace", http.HandlerFunc(pprof.Trace))
}
