package backup

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"panedb/internal/budget"
	"panedb/internal/errid"
	"panedb/internal/topology"
)

// From topology.ClusterVersion6 on, a restore holds a claim in the cluster from its start to its end. So a cluster never
// gets parts of two backups unasked: the restore of another one replaces a claim that has written no sample, and is refused otherwise.

// claimsKey names the document with the claimRecord.
const claimsKey = "restore-claims"

// maxRestoredBackups bounds claimRecord.RestoredBackups.
const maxRestoredBackups = 100

// ErrRestoreUnfinished reports that the cluster has a part of another backup.
var ErrRestoreUnfinished = errid.Define("restore-unfinished", errid.Invalid)

// errClaimEnded reports that another run has finished, and has ended the claim and the leases of this one.
var errClaimEnded = errors.New("another restore has finished during this one; run the command again")

// errSamplesLost reports that the cluster may lack samples that this run has saved.
var errSamplesLost = errors.New("a node was removed, or a log was recovered by force, during the restore")

// restoreClaim is an unfinished restore.
type restoreClaim struct {
	BackupID string `json:"backupId"`
	// Tenant is empty for all.
	Tenant string `json:"tenant,omitempty"`
	// LeaseIDs holds each recording.Restore.ID that its runs can have, and ReplacedIDs those of the claims that it has replaced.
	LeaseIDs    []int64 `json:"leaseIds"`
	ReplacedIDs []int64 `json:"replacedIds,omitempty"`
	HasWritten  bool    `json:"hasWritten,omitempty"`
	// HistoryID is the result of fetchHistoryID after its installs.
	HistoryID string `json:"historyId,omitempty"`
	// IdentitySwitch and MergeSwitch are the topology.IdentitySwitchDocument and topology.MergeSwitchDocument of the backup, or 0.
	IdentitySwitch int64 `json:"identitySwitch,omitempty"`
	MergeSwitch    int64 `json:"mergeSwitch,omitempty"`
}

func (c restoreClaim) isEqual(other restoreClaim) bool {
	return c.BackupID == other.BackupID && c.Tenant == other.Tenant
}

func (c restoreClaim) conflictsWith(other restoreClaim) bool {
	return c.BackupID != other.BackupID && (c.Tenant == "" || other.Tenant == "" || c.Tenant == other.Tenant)
}

type claimRecord struct {
	Claims []restoreClaim `json:"claims,omitempty"`
	// RestoredBackups is that of repository.Manifest.
	RestoredBackups []string `json:"restoredBackups,omitempty"`
}

type claimStep string

const (
	// claimStart precedes every change of the cluster, and claimWrite the first sample.
	claimStart claimStep = "start"
	claimWrite claimStep = "write"
	// claimInstalled sets restoreClaim.HistoryID.
	claimInstalled claimStep = "installed"
	claimFinish    claimStep = "finish"
)

// claimRequest is the body of claimPath. The reply is the restoreClaim, which is zero if it has ended.
type claimRequest struct {
	Step  claimStep    `json:"step"`
	Claim restoreClaim `json:"claim"`
	// AbandonedID is RestoreOptions.AbandonedID, and Senders those of the backup. Both are for claimStart.
	AbandonedID string         `json:"abandonedId,omitempty"`
	Senders     awaitedSenders `json:"senders,omitzero"`
	// InitialDocuments is the argument of saveInitialDocuments. It is for claimStart too.
	InitialDocuments map[string][]byte `json:"initialDocuments,omitempty"`
	// RestoredBackups is added to that of the cluster at claimFinish.
	RestoredBackups []string `json:"restoredBackups,omitempty"`
}

// isEndedBy reports whether a request ends a claim, and leaves what that has restored.
func (c restoreClaim) isEndedBy(request claimRequest) bool {
	if request.Step == claimFinish {
		return c.isEqual(request.Claim) || c.BackupID == request.Claim.BackupID && request.Claim.Tenant == ""
	}
	return request.Step == claimStart && c.BackupID == request.AbandonedID && c.HasWritten
}

// applyRequest returns the claim of request. After an error, r must be discarded.
func (r *claimRecord) applyRequest(request claimRequest) (claim restoreClaim, err error) {
	r.Claims = slices.DeleteFunc(r.Claims, func(other restoreClaim) bool { return other.isEndedBy(request) })
	if index := slices.IndexFunc(r.Claims, request.Claim.isEqual); index >= 0 {
		claim = r.Claims[index]
		r.Claims = slices.Delete(r.Claims, index, index+1)
	}
	switch request.Step {
	case claimStart:
		if claim.BackupID == "" {
			claim = request.Claim
		}
		for _, other := range r.Claims {
			if claim.conflictsWith(other) && other.HasWritten {
				return claim, newUnfinishedError(other)
			} else if claim.conflictsWith(other) {
				claim.ReplacedIDs = slices.Concat(claim.ReplacedIDs, other.LeaseIDs, other.ReplacedIDs)
			}
		}
		claim.ReplacedIDs = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(claim.ReplacedIDs))), func(id int64) bool { return slices.Contains(claim.LeaseIDs, id) })
		r.Claims = slices.DeleteFunc(r.Claims, claim.conflictsWith)
	case claimWrite:
		if index := slices.IndexFunc(r.Claims, request.Claim.conflictsWith); index >= 0 {
			return claim, ErrRestoreUnfinished.Errorf("a restore of backup %s has replaced this one", r.Claims[index].BackupID)
		}
		claim.HasWritten, claim.ReplacedIDs = true, nil
	case claimInstalled:
		claim.HistoryID = request.Claim.HistoryID
	case claimFinish:
		r.RestoredBackups = slices.Concat(slices.DeleteFunc(r.RestoredBackups, func(id string) bool { return slices.Contains(request.RestoredBackups, id) }), request.RestoredBackups)
		r.RestoredBackups = r.RestoredBackups[max(len(r.RestoredBackups)-maxRestoredBackups, 0):]
	default:
		return claim, ErrInvalid.Errorf("unknown step %.100q", request.Step)
	}
	if claim.BackupID == "" {
		return restoreClaim{}, nil
	}
	r.Claims = append(r.Claims, claim)
	return claim, nil
}

func newUnfinishedError(unfinished restoreClaim) error {
	flags := "--backup " + unfinished.BackupID
	if unfinished.Tenant != "" {
		flags += " --tenant " + unfinished.Tenant
	}
	return ErrRestoreUnfinished.Errorf("the cluster has a part of backup %s; finish that with %s, or restore into empty data directories; "+
		"--abandon %[1]s keeps that part, with any series that were deleted since, and adds this backup to it", unfinished.BackupID, flags)
}

func decodeClaims(encoded []byte) (record claimRecord) {
	_ = json.Unmarshal(encoded, &record) // It stays zero if there is no document.
	return record
}

func (s *Service) getClaims() claimRecord {
	encoded, _ := s.config.Coordinator.GetDocument(claimsKey)
	return decodeClaims(encoded)
}

func (s *Service) serveClaim(w http.ResponseWriter, r *http.Request, memory *budget.Reservation) ([]byte, error) {
	ctx := r.Context()
	var request claimRequest
	if err := decodeRequest(w, r, memory, &request); err != nil {
		return nil, err
	} else if version := s.config.Coordinator.Map().ClusterVersion; version < topology.ClusterVersion6 {
		return nil, ErrInvalid.Errorf("%s needs cluster version %d, and the cluster is at %d", claimPath, topology.ClusterVersion6, version)
	}
	request.Claim.MergeSwitch, _ = strconv.ParseInt(string(request.InitialDocuments[topology.MergeSwitchDocument]), 10, 64) // It can be absent.
	request.Claim.IdentitySwitch, _ = strconv.ParseInt(string(request.InitialDocuments[topology.IdentitySwitchDocument]), 10, 64)
	published, err := s.config.Coordinator.SyncDocuments(ctx)
	// The leases end before their claim, so that a repeated request finds those that remain.
	for _, ended := range s.getClaims().Claims {
		if err == nil && ended.isEndedBy(request) {
			err = s.config.Rules.EndRestores(ctx, ended.LeaseIDs, false)
		}
	}
	if err != nil {
		return nil, err
	}
	var claim restoreClaim
	var refusal error
	err = s.updateDocument(ctx, claimsKey, func(previous []byte) []byte {
		record := decodeClaims(previous)
		if claim, refusal = record.applyRequest(request); refusal != nil {
			return previous
		}
		encoded, _ := json.Marshal(record) // Strings, integers and their containers always marshal.
		return encoded
	})
	if err = errors.Join(err, refusal); err == nil && request.Step == claimStart {
		if published.Watermark != 0 && len(claim.LeaseIDs) > 0 { // The successor then goes by samples, and begins only after its download.
			err = s.config.Rules.HandOverRestores(ctx, claim.ReplacedIDs, claim.LeaseIDs[0])
		}
		if err == nil {
			err = s.config.Rules.EndRestores(ctx, claim.ReplacedIDs, true)
		}
		if err == nil {
			err = s.awaitSenders(ctx, published, request.Senders)
		}
		if err == nil && published.Watermark == 0 {
			err = s.saveInitialDocuments(ctx, request.InitialDocuments)
		}
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(claim)
}

// claimHolder is the client's side of a claim. Its methods do nothing in a cluster before topology.ClusterVersion6.
type claimHolder struct {
	session
	restoreClaim
	isSupported, hasSentWrite, abandonsRestore bool
	// startEpoch precedes every change of the cluster by the run.
	startEpoch epochInfo
}

func (s *targetSession) startClaim(ctx context.Context, epoch epochInfo, request claimRequest) (*claimHolder, error) {
	holder := &claimHolder{session: s.withTenant(""), restoreClaim: request.Claim, isSupported: epoch.ClusterVersion >= topology.ClusterVersion6, startEpoch: epoch}
	request.Step, holder.abandonsRestore = claimStart, request.AbandonedID != ""
	reply, err := holder.sendRequest(ctx, request)
	holder.restoreClaim = reply
	return holder, err
}

func (h *claimHolder) sendRequest(ctx context.Context, request claimRequest) (claim restoreClaim, _ error) {
	if request.Claim = h.restoreClaim; !h.isSupported {
		return h.restoreClaim, nil
	}
	body, _ := json.Marshal(request) // Strings, integers and their containers always marshal.
	reply, err := h.send(ctx, http.MethodPost, claimPath, nil, body)
	if err == nil {
		err = json.Unmarshal(reply, &claim)
	}
	return claim, err
}

// announceWrite precedes the first sample of a run.
func (h *claimHolder) announceWrite(ctx context.Context) error {
	if h.hasSentWrite {
		return nil
	}
	claim, err := h.sendRequest(ctx, claimRequest{Step: claimWrite})
	if err == nil && claim.BackupID == "" {
		err = errClaimEnded
	}
	h.hasSentWrite = err == nil
	return err
}

// checkRecoveries returns errSamplesLost after a forced recovery since the start of the run, or if another cluster has the address.
func (h *claimHolder) checkRecoveries(ctx context.Context) error {
	epoch, err := h.waitForEpoch(ctx, map[string]int64{"min_watermark": 0})
	if start := h.startEpoch; err == nil && (epoch.ClusterID != start.ClusterID || epoch.RemovedNodeCount != start.RemovedNodeCount || epoch.RecoveryGeneration > start.RecoveryGeneration) {
		return errSamplesLost
	}
	return err
}

// isInstallIntact reports whether the partitions that earlier runs have installed still have all their samples.
func (h *claimHolder) isInstallIntact(ctx context.Context, epoch epochInfo) (bool, error) {
	if h.HistoryID == "" { // No sample expires by its age before the first watermark.
		return epoch.Watermark == 0, nil
	}
	historyID, err := h.fetchHistoryID(ctx)
	return historyID == h.HistoryID, err
}

// recordInstall follows the installs, if every installed partition has all its samples.
func (h *claimHolder) recordInstall(ctx context.Context) (err error) {
	if h.HistoryID, err = h.fetchHistoryID(ctx); err == nil {
		_, err = h.sendRequest(ctx, claimRequest{Step: claimInstalled})
	}
	return err
}

// finishClaim takes the result of a run, and returns it. It ends the claim if the run has sent everything.
// restoredBackups is that of repository.Manifest, with the backup's own ID.
func (h *claimHolder) finishClaim(ctx context.Context, result error, restoredBackups []string) error {
	if result != nil && !errors.Is(result, errIncomplete) {
		return result
	} else if result != nil || h.Tenant != "" {
		restoredBackups = nil
	}
	_, err := h.sendRequest(ctx, claimRequest{Step: claimFinish, RestoredBackups: restoredBackups})
	return errors.Join(result, err)
}
