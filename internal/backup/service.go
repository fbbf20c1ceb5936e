// Package backup takes and restores backups, and saves the samples of imports.
//
// A backup is one checkpoint of each partition, with the state of the rules at an epoch just before. Package repository
// describes the target, and package transfer what the nodes do. A restore installs the checkpoints into the partitions
// that are empty, if the cluster has the same partitions. It converts the others to pages, which take the ordinary
// replicated write path, like those of an import.
//
// The client drives every operation, and any of its requests can be repeated. Service is
// the server side; Create, Restore and Uploader are the client side.
package backup

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"net/url"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/api"
	"panedb/internal/backup/transfer"
	"panedb/internal/budget"
	"panedb/internal/coordinator"
	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/rpc"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleset"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// The admin endpoints. Their parameters are integers, with times in milliseconds:
//
//	POST epoch     min_watermark; optionally rules, which adds the recording.BackupState
//	POST extent    epoch
//	GET  export    partition, epoch (0: the published one), first_id, min_time, max_time; watermark, if before max_time;
//	               optionally senders, which allows pages with them, and pending_id and last_pending_id, as in store.Reader.SelectPendingSamples;
//	               optionally state_part, a partition.StatePart, for state pages
//	GET  recorded  epoch, watermark, lateness; optionally heartbeat
//	POST plan      optionally import, for one that is not a restore
//	POST begin     the body is a beginRequest
//	POST restore   those of restoreOptions; the body is a page
//	POST finish    newest_time, skips_history, restore_id; the reply is the time that the watermark will reach
//	POST layout
//	POST update    the body is a clusterUpdate
//	POST claim     the body is a claimRequest
const (
	epochPath    = "/api/v1/admin/backup/epoch"
	extentPath   = "/api/v1/admin/backup/extent"
	exportPath   = "/api/v1/admin/backup/export"
	recordedPath = "/api/v1/admin/backup/recorded"
	planPath     = "/api/v1/admin/backup/plan"
	beginPath    = "/api/v1/admin/backup/begin"
	restorePath  = "/api/v1/admin/backup/restore"
	finishPath   = "/api/v1/admin/backup/finish"
	layoutPath   = "/api/v1/admin/backup/layout"
	updatePath   = "/api/v1/admin/backup/update"
	claimPath    = "/api/v1/admin/backup/claim"
)

// maxConcurrentPages bounds the pages that a node encodes, and those that it
// restores, at a time.
const maxConcurrentPages = 4

// Config holds the services of the node.
type Config struct {
	Coordinator *coordinator.Service
	Transport   *rpc.Transport
	Partitions  *partition.Set
	Ingest      *ingest.Service
	// Memory is the node's budget, or nil, and MemoryLimit its --memory-limit.
	Memory      *budget.Budget
	MemoryLimit int64
	Rules       Rules
	Tenants     Tenants
	// IsRestoring reports whether a restore is running or has been abandoned.
	IsRestoring func() bool
	// Directory is transfer.Config.Directory.
	Directory  string
	Schedule   Schedule
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Tenants is implemented by *tenancy.Service.
type Tenants interface {
	ListTenants() []tenant.ID
	HasClientsWithIgnoredHeader() bool
	RegisterTenant(context.Context, tenant.ID) error
}

// Rules is implemented by *ruler.Ruler. Its methods with a context act on the tenant of that, except OpenBackup, HandOverRestores, EndRestores and AwaitBackup.
type Rules interface {
	GetRuleSet() *ruleset.Set
	VisitUnstoredPoints(context.Context, topology.Published, func([]summary.Series) error) error
	OpenBackup(context.Context) (topology.Published, map[tenant.ID]recording.BackupState, error)
	BeginTenantHistory(context.Context) error
	PlanImport(context.Context) (recording.ImportPlan, error)
	BeginRestore(context.Context, recording.Restore) (isAdopted bool, err error)
	RestoreDeletion(context.Context, recording.Deletion) error
	ConfirmDeletion(ctx context.Context, id uint64) error
	RenewRestore(ctx context.Context, id int64) error
	FinishRestore(ctx context.Context, id int64) error
	HandOverRestores(ctx context.Context, replacedIDs []int64, successorID int64) error
	EndRestores(ctx context.Context, ids []int64, revertsRules bool) error
	SkipHistory(ctx context.Context, historyEnd, newestTime int64) error
	AwaitBackup(context.Context, recording.AwaitedBackup) error
	MarkImportedSamples(context.Context, []ingest.Sample) error
	OmitRecordedSamples(context.Context, []ingest.Sample, recording.ImportComparison) (_ []ingest.Sample, ruleOutputCount int, _ error)
	RefreshBoundaries(context.Context) error
	NewComputedFilter(context.Context, labels.Labels) (isComputed func(time int64, isStaleMarker bool) bool, err error)
}

// Service serves the endpoints. No goroutine outlives a request or Run.
type Service struct {
	config                    Config
	memory                    *budget.Account
	exportSlots, restoreSlots chan struct{}
	transfer                  *transfer.Service
	// isTargetRead is closed after awaitLostSenders.
	isTargetRead chan struct{}
}

// epochInfo is the reply of epochPath.
type epochInfo struct {
	Epoch            uint64                  `json:"epoch"`
	Watermark        int64                   `json:"watermark"`
	PartitionCount   int                     `json:"partitionCount"`
	Lateness         int64                   `json:"lateness"`
	ClusterID        string                  `json:"clusterId"`
	ClusterVersion   topology.ClusterVersion `json:"clusterVersion"`
	Clock            int64                   `json:"clock"`
	LabelSettings    int64                   `json:"labelSettings"`
	RemovedNodeCount int                     `json:"removedNodeCount"`
	// RecoveryGeneration is that of the topology.Map, or 0 from a node of an earlier release.
	RecoveryGeneration uint64 `json:"recoveryGeneration,omitempty"`
	// PlansImports is false for a node of release 7a90b46, which lacks planPath, beginPath and finishPath.
	PlansImports bool `json:"plansImports"`
	// Rules is a recording.BackupState.
	Rules         json.RawMessage `json:"rules,omitempty"`
	ReplicaLabels []string        `json:"replicaLabels,omitempty"`
	// TenantRules is Rules for the other tenants than tenant.Anonymous that have a rule set, by name.
	TenantRules map[string]json.RawMessage `json:"tenantRules,omitempty"`
}

// listRules returns Rules and TenantRules, by the name of the tenant.
func (e epochInfo) listRules() map[string]json.RawMessage {
	all := map[string]json.RawMessage{tenant.Anonymous.String(): e.Rules}
	maps.Copy(all, e.TenantRules)
	return all
}

// Register serves the endpoints on server and the peer method on config.Transport.
func Register(server *api.Server, config Config) *Service {
	s := &Service{
		config: config, memory: config.Memory.NewAccount("backup", budget.ClassRead),
		exportSlots: make(chan struct{}, maxConcurrentPages), restoreSlots: make(chan struct{}, maxConcurrentPages), isTargetRead: make(chan struct{}),
	}
	s.transfer = transfer.NewService(transfer.Config{
		Directory: config.Directory, Coordinator: config.Coordinator, Transport: config.Transport, Partitions: config.Partitions,
		Memory: s.memory, MemoryLimit: config.MemoryLimit, Logger: config.Logger,
	})
	s.registerMetrics()
	config.Transport.Handle(exportMethod, rpc.CatchPanics(s.handlePeerExport))
	config.Transport.Handle(extentMethod, rpc.CatchPanics(s.handlePeerExtent))
	config.Transport.Handle(resumedMethod, rpc.CatchPanics(s.handlePeerResumed))
	config.Transport.Handle(targetReadMethod, rpc.CatchPanics(s.handlePeerTargetRead))
	server.HandleData(api.Admin, "POST "+epochPath, s.openEpoch)
	server.HandleData(api.Admin, "POST "+extentPath, s.readExtent)
	server.HandleData(api.TenantAdmin, "POST "+planPath, s.servePlan)
	server.HandleData(api.TenantAdmin, "POST "+finishPath, s.serveFinish)
	server.HandleData(api.Admin, "POST "+layoutPath, s.readLayout)
	s.handleLines(server)
	handleBytes := func(access api.Access, pattern string, serve func(http.ResponseWriter, *http.Request, *budget.Reservation) ([]byte, error)) {
		server.Handle(access, pattern, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			memory := s.memory.NewReservation()
			defer memory.Close()
			w.Header().Set("Content-Type", "application/octet-stream")
			reply, err := serve(w, r, memory)
			if err != nil {
				server.WriteError(w, err)
				return
			}
			_, _ = w.Write(reply) // A write fails only if the client has gone.
		}))
	}
	handleBytes(api.TenantAdmin, "GET "+exportPath, s.serveExport)
	handleBytes(api.TenantAdmin, "GET "+recordedPath, s.serveRecorded)
	handleBytes(api.TenantAdmin, "POST "+beginPath, s.serveBegin)
	handleBytes(api.TenantAdmin, "POST "+restorePath, s.serveRestore)
	handleBytes(api.Admin, "POST "+updatePath, s.serveUpdate)
	handleBytes(api.Admin, "POST "+claimPath, s.serveClaim)
	handleBytes(api.Admin, "POST "+transfer.Path, s.transfer.ServeRequest)
	return s
}

// openEpoch returns an epoch that holds every sample acknowledged before the
// request, once its watermark has reached min_watermark.
func (s *Service) openEpoch(r *http.Request) (any, error) {
	var minWatermark int64
	if err := parseIntegers(r.Form, map[string]*int64{"min_watermark": &minWatermark}); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(r.Context(), requestTimeout/2)
	defer cancel()
	tenantRules := map[string]json.RawMessage{}
	published, err := s.config.Coordinator.WaitEpoch(ctx, minWatermark)
	if err == nil && r.Form.Has("rules") {
		var states map[tenant.ID]recording.BackupState
		published, states, err = s.config.Rules.OpenBackup(ctx)
		for id, state := range states {
			tenantRules[id.String()], _ = json.Marshal(state) // Strings, integers and their containers always marshal.
		}
	}
	if err != nil {
		return nil, err
	}
	cluster, encodedState := s.config.Coordinator.Map(), tenantRules[tenant.Anonymous.String()]
	delete(tenantRules, tenant.Anonymous.String())
	return epochInfo{
		published.Number, published.Watermark, len(cluster.Partitions), published.GetLateness(), s.config.Coordinator.ClusterID(),
		cluster.ClusterVersion, s.config.Coordinator.GetClusterTime().UnixMilli(), s.config.Ingest.HashLabelSettings(), s.config.Coordinator.CountRemovedNodes(),
		cluster.RecoveryGeneration, true, encodedState, s.config.Coordinator.GetReplicaLabels(), tenantRules,
	}, nil
}

// serveExport reads at the given epoch or, if that is 0, at the published one.
func (s *Service) serveExport(_ http.ResponseWriter, r *http.Request, _ *budget.Reservation) ([]byte, error) {
	request := exportRequest{tenant: tenant.FromContext(r.Context())}
	var partitionID, epochNumber, firstID int64
	err := parseIntegers(r.URL.Query(), map[string]*int64{
		"partition": &partitionID, "epoch": &epochNumber, "first_id": &firstID, "min_time": &request.minTime, "max_time": &request.maxTime,
	})
	if err != nil {
		return nil, err
	}
	if count := len(s.config.Coordinator.Map().Partitions); partitionID < 0 || partitionID >= int64(count) {
		return nil, api.ErrInvalidParameter.Errorf(`invalid parameter "partition": got %d, expected 0 to %d`, partitionID, count-1)
	}
	if r.URL.Query().Has("state_part") {
		var part int64
		err := parseIntegers(r.URL.Query(), map[string]*int64{"state_part": &part})
		if request.statePart = partition.StatePart(part); err != nil || request.statePart != partition.Identities && request.statePart != partition.Elections {
			return nil, api.ErrInvalidParameter.Errorf(`invalid parameter "state_part": expected %d or %d`, partition.Identities, partition.Elections)
		}
	} else if request.maxTime < request.minTime || uint64(request.maxTime-request.minTime) >= uint64(sliceWidth) {
		return nil, api.ErrInvalidParameter.Errorf(`parameters "min_time" and "max_time" must span 1 to %d ms`, sliceWidth)
	}
	request.partition, request.firstID = topology.PartitionID(partitionID), uint64(firstID)
	request.epoch = topology.Epoch{Number: uint64(epochNumber), Watermark: request.maxTime}
	if r.URL.Query().Has("watermark") {
		if err := parseIntegers(r.URL.Query(), map[string]*int64{"watermark": &request.epoch.Watermark}); err != nil {
			return nil, err
		}
	}
	if r.URL.Query().Has("last_pending_id") {
		if err := parseIntegers(r.URL.Query(), map[string]*int64{"pending_id": &request.pendingID, "last_pending_id": &request.lastPendingID}); err != nil {
			return nil, err
		}
	}
	request.omitsSenders = !r.URL.Query().Has("senders") && s.config.Coordinator.Map().ClusterVersion >= topology.ClusterVersion3
	if epochNumber == 0 {
		published, err := s.config.Coordinator.ReadEpoch(r.Context())
		if err != nil {
			return nil, err
		}
		request.epoch = published.Epoch
	}
	return s.exportFromAnyReplica(r.Context(), request)
}

func (s *Service) serveRestore(_ http.ResponseWriter, r *http.Request, memory *budget.Reservation) ([]byte, error) {
	options, err := parseRestoreOptions(r.URL.Query())
	if err != nil {
		return nil, err
	} else if options.replacesSamples && s.config.Coordinator.Map().ClusterVersion < topology.ClusterVersion5 {
		return nil, api.ErrInvalidParameter.Errorf(`parameter "replaces_samples" needs cluster version %d`, topology.ClusterVersion5)
	}
	release, err := transfer.AcquireSlot(r.Context(), s.restoreSlots)
	if err != nil {
		return nil, err
	}
	defer release()
	if r.ContentLength < 0 || r.ContentLength > maxPageBytes {
		return nil, ErrInvalid.Errorf("the page has the Content-Length %d, expected 0 to %d", r.ContentLength, maxPageBytes)
	}
	if err := memory.Grow(r.ContentLength); err != nil {
		return nil, err
	}
	page := make([]byte, r.ContentLength)
	if _, err := io.ReadFull(r.Body, page); err != nil {
		return nil, ErrInvalid.Errorf("read the page: %w", err)
	}
	// Decoding copies the labels of the decompressed page.
	if err := memory.Grow(2 * int64(getDecompressedSize(page))); err != nil {
		return nil, err
	}
	if isStatePage(page) {
		return nil, s.restoreStatePage(r.Context(), page, options)
	}
	return nil, s.restorePage(r.Context(), page, options)
}

// parseIntegers parses required parameters into their targets.
func parseIntegers(form url.Values, targets map[string]*int64) (err error) {
	for name, target := range targets {
		if *target, err = strconv.ParseInt(form.Get(name), 10, 64); err != nil {
			return api.ErrInvalidParameter.Errorf("invalid parameter %q: got %.100q, expected an integer", name, form.Get(name))
		}
	}
	return nil
}

// formatIntegers is the inverse of parseIntegers.
func formatIntegers(values map[string]int64) url.Values {
	form := url.Values{}
	for name, value := range values {
		form.Set(name, strconv.FormatInt(value, 10))
	}
	return form
}
