package backup

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/partition"
	"panedb/internal/rules/recording"
	"panedb/internal/tenant"
)

// An import or a restore asks for a plan, checks its samples against it, begins, sends its pages, and finishes.

var (
	// ErrSourcesMerge reports two sources whose samples would become one series.
	ErrSourcesMerge = errid.Define("import-sources-merge", errid.Invalid)
	// ErrImportPremature reports a sample in recording.ImportPlan.Refused, or recording.ErrRestoreRunning.
	ErrImportPremature = errid.Define("import-premature", errid.Invalid)
)

// sourceKeyPrefix and the labels that an import has added name a document with the name of its source.
const sourceKeyPrefix = "import-source/"

// NewMergeError describes two sources that an import must not merge.
func NewMergeError(first, second, reason string) error {
	return ErrSourcesMerge.Errorf("the sources %s and %s would merge, because %s; import each with its own --tenant or --external-label", first, second, reason)
}

// beginRequest is the body of beginPath. It has one field. The reply is a JSON boolean: whether a Restore is adopted.
type beginRequest struct {
	// Sources holds the names of an import's sources, by the labels that their series get.
	Sources  map[string]string   `json:"sources,omitempty"`
	Restore  *recording.Restore  `json:"restore,omitempty"`
	Deletion *recording.Deletion `json:"deletion,omitempty"`
	// ConfirmedID is the ID that a restored deletion has in this cluster.
	ConfirmedID uint64 `json:"confirmedId,omitempty"`
	// Metadata has the names of families as the request's tenant knows them. It needs topology.ClusterVersion5.
	Metadata []partition.MetricMetadata `json:"metadata,omitempty"`
}

func (s *Service) servePlan(r *http.Request) (any, error) {
	if r.Form.Has("import") {
		return s.planImport(r.Context())
	}
	return s.config.Rules.PlanImport(r.Context())
}

// planImport is Rules.PlanImport for an import, and not for a restore.
func (s *Service) planImport(ctx context.Context) (recording.ImportPlan, error) {
	if err := s.config.Rules.BeginTenantHistory(ctx); err != nil {
		return recording.ImportPlan{}, err
	}
	return s.config.Rules.PlanImport(ctx)
}

func (s *Service) serveBegin(w http.ResponseWriter, r *http.Request, memory *budget.Reservation) (_ []byte, err error) {
	var request beginRequest
	if err := decodeRequest(w, r, memory, &request); err != nil {
		return nil, err
	}
	isAdopted, version := false, s.config.Coordinator.Map().ClusterVersion
	switch {
	case request.Restore != nil:
		if err = checkDeletionSupport(version, *request.Restore, false); err == nil {
			isAdopted, err = s.config.Rules.BeginRestore(r.Context(), *request.Restore)
		}
	case request.Deletion != nil:
		if err = checkRestoredDeletion(version, *request.Deletion); err == nil {
			err = s.config.Rules.RestoreDeletion(r.Context(), *request.Deletion)
		}
	case request.ConfirmedID != 0:
		err = s.config.Rules.ConfirmDeletion(r.Context(), request.ConfirmedID)
	case len(request.Metadata) > 0:
		err = s.config.Ingest.SaveMetadata(r.Context(), request.Metadata)
	default:
		err = s.registerSources(r.Context(), request.Sources)
	}
	return strconv.AppendBool(nil, isAdopted), err
}

func getSourcePrefix(owner tenant.ID) string {
	if owner == tenant.Anonymous {
		return sourceKeyPrefix
	}
	return sourceKeyPrefix + owner.String() + "/"
}

// listSources returns what registerSources has saved for a tenant.
func (s *Service) listSources(owner tenant.ID) map[string]string {
	sources := map[string]string{}
	for rest, name := range s.config.Coordinator.ListDocuments(getSourcePrefix(owner) + "{") { // No name of a tenant has a brace.
		sources["{"+rest] = string(name)
	}
	return sources
}

// registerSources fails if an earlier import has given the series of another source the same labels.
func (s *Service) registerSources(ctx context.Context, sources map[string]string) error {
	for _, added := range slices.Sorted(maps.Keys(sources)) {
		key := getSourcePrefix(tenant.FromContext(ctx)) + added
		for known, _ := s.config.Coordinator.GetDocument(key); string(known) != sources[added]; known, _ = s.config.Coordinator.GetDocument(key) {
			if len(known) > 0 {
				return NewMergeError(string(known)+", of an earlier import,", sources[added], "the series of both get the labels "+added)
			}
			isReplaced, err := s.config.Coordinator.ReplaceDocument(ctx, key, nil, []byte(sources[added]))
			if err == nil && !isReplaced {
				_, err = s.config.Coordinator.SyncDocuments(ctx)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Service) serveFinish(r *http.Request) (any, error) {
	var newestTime, skipsHistory, restoreID int64
	err := parseIntegers(r.Form, map[string]*int64{"newest_time": &newestTime, "skips_history": &skipsHistory, "restore_id": &restoreID})
	if err != nil {
		return nil, err
	}
	return s.finishImport(r.Context(), restoreOptions{skipsHistory: skipsHistory != 0, restoreID: restoreID}, newestTime)
}

// finishImport returns the time that the watermark will reach, which is at most newestTime.
func (s *Service) finishImport(ctx context.Context, options restoreOptions, newestTime int64) (_ int64, err error) {
	if options.skipsHistory && newestTime > 0 {
		err = s.skipHistory(ctx, newestTime, newestTime)
	}
	if err == nil && options.restoreID != 0 {
		err = s.config.Rules.FinishRestore(ctx, options.restoreID)
	} else if err == nil {
		newestTime, err = s.limitImportEnd(ctx, newestTime)
	}
	if err != nil {
		return 0, err
	}
	return newestTime, s.raiseHistoryEnd(ctx, newestTime)
}

// fetchPlan is for a restore. It fails at once for a wrong address or token.
func (s *session) fetchPlan(ctx context.Context) (epochInfo, recording.ImportPlan, error) {
	return s.fetchPlanWithParameters(ctx, nil)
}

// fetchPlanWithParameters is fetchPlan with parameters of planPath.
func (s *session) fetchPlanWithParameters(ctx context.Context, parameters url.Values) (epoch epochInfo, plan recording.ImportPlan, err error) {
	if epoch, err = s.openEpoch(ctx, map[string]int64{"min_watermark": 0}); err == nil && !epoch.PlansImports {
		err = errors.New("the node runs an earlier release; pass the --url of an upgraded node, or run the command of that release")
	}
	if err == nil {
		err = s.retry(ctx, func(ctx context.Context) error {
			return s.client.Call(ctx, http.MethodPost, planPath, parameters, &plan)
		})
	}
	return epoch, plan, err
}

func (s *session) sendBegin(ctx context.Context, request beginRequest) (isAdopted bool, err error) {
	body, _ := json.Marshal(request) // Strings, integers and their containers always marshal.
	reply, err := s.send(ctx, http.MethodPost, beginPath, nil, body)
	if err == nil {
		err = json.Unmarshal(reply, &isAdopted)
	}
	return isAdopted, err
}

// sendFinish returns an epoch with every sample sent so far, whose watermark has reached
// newestTime or, if that is earlier, the cluster's clock at the call or the result of limitImportEnd.
func (s *session) sendFinish(ctx context.Context, options restoreOptions, newestTime int64) (epoch epochInfo, err error) {
	s.progress.StartStage("waiting for the watermark", 1)
	if epoch, err = s.waitForEpoch(ctx, map[string]int64{"min_watermark": 0}); err != nil {
		return epoch, err
	}
	parameters := options.formatParameters()
	parameters["newest_time"] = min(newestTime, epoch.Clock)
	end := parameters["newest_time"] // A node of an earlier release returns no data.
	err = s.retry(ctx, func(ctx context.Context) error {
		return s.client.Call(ctx, http.MethodPost, finishPath, formatIntegers(parameters), &end)
	})
	if err == nil && epoch.Watermark < end {
		epoch, err = s.waitForEpoch(ctx, map[string]int64{"min_watermark": end})
	}
	return epoch, err
}
