package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/zeebo/xxh3"

	"panedb/internal/backup/bucket"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// A backup from before topology.ClusterVersion5 is a directory with one file of pages for each time slice, and a manifest,
// which was written last:
//
//	manifest.json         a legacyManifest
//	samples-TIME.pages, deletion-ID-samples-TIME.pages, recorded.pages
//	identities.pages, elections.pages    with state pages
const (
	legacyManifestName    = "manifest.json"
	legacyManifestVersion = 1
	// legacyIDPrefix starts the ID by which --backup selects it, in a directory that has later backups too.
	legacyIDPrefix = "legacy-"
)

type legacyManifest struct {
	Version int    `json:"version"`
	Epoch   uint64 `json:"epoch"`
	pageSet
	// These are the checksums of Files, of Rules and PendingFiles as an array, and of StateFiles, as compact JSON.
	FilesSHA256 string `json:"filesSha256"`
	RulesSHA256 string `json:"rulesSha256,omitempty"`
	StateSHA256 string `json:"stateSha256,omitempty"`
}

func (m legacyManifest) getID() string { return legacyIDPrefix + m.FilesSHA256[:8] }

func (m legacyManifest) describeBackup() Result {
	result := Result{Epoch: m.Epoch, NewestTime: max(m.Watermark, m.getNewestTime())}
	result.SampleCount, result.Size = sumFiles(m.listAllFiles())
	return result
}

// listInitialDocuments places the switches that the source had yet to make after its newest sample. Release 7a90b46 saved no rules.
func (m legacyManifest) listInitialDocuments() map[string][]byte {
	switchTime := strconv.AppendInt(nil, m.describeBackup().NewestTime+1, 10)
	values := map[string][]byte{topology.IdentitySwitchDocument: switchTime, topology.MergeSwitchDocument: switchTime, topology.PodSwitchDocument: switchTime}
	if len(m.Rules) == 0 {
		values[topology.LabelSwitchDocument] = switchTime
	}
	return values
}

func (m legacyManifest) hashState() string {
	if len(m.StateFiles) == 0 {
		return ""
	}
	return hashJSON(m.StateFiles)
}

func (m legacyManifest) hashRules() string {
	if len(m.Rules)+len(m.PendingFiles) == 0 {
		return ""
	}
	return hashJSON([]any{m.Rules, m.PendingFiles})
}

// readLegacyManifest is for a target without a backup of the current format.
func readLegacyManifest(target string) (manifest legacyManifest, err error) {
	path := filepath.Join(target, legacyManifestName)
	content, err := []byte(nil), fs.ErrNotExist
	if !bucket.IsURL(target) {
		content, err = os.ReadFile(path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, ErrInvalid.Errorf("%s holds no complete backup: it is not a target, or its first backup did not finish", target)
	} else if err != nil {
		return manifest, err
	}
	if err := json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &manifest); err != nil {
		return manifest, ErrInvalid.Errorf("%s: %w", path, err)
	}
	if manifest.Version != legacyManifestVersion {
		return manifest, ErrInvalid.Errorf("%s has version %d, and this release reads version %d", path, manifest.Version, legacyManifestVersion)
	}
	if manifest.FilesSHA256 != hashJSON(manifest.Files) || manifest.StateSHA256 != manifest.hashState() {
		return manifest, ErrInvalid.Errorf("the list of files in %s fails its checksum", path)
	} else if manifest.RulesSHA256 != manifest.hashRules() {
		return manifest, ErrInvalid.Errorf("the rules in %s fail their checksum", path)
	}
	for _, file := range manifest.listAllFiles() {
		if !filepath.IsLocal(file.Name) {
			return manifest, ErrInvalid.Errorf("%s lists %q, which is outside the backup", path, file.Name)
		}
	}
	return manifest, nil
}

// verifyLegacyBackup checks the manifest and the checksum of every file.
func verifyLegacyBackup(ctx context.Context, options RestoreOptions, tenantName string, progress *Progress) (manifest legacyManifest, result Result, err error) {
	directory := options.Target
	if manifest, err = readLegacyManifest(directory); err != nil {
		return manifest, result, err
	} else if options.BackupID != "" && options.BackupID != manifest.getID() {
		return manifest, result, bucket.ErrNotFound.Errorf("%s has no backup %.100q", directory, options.BackupID)
	} else if tenantName != "" && tenantName != tenant.Anonymous.String() {
		return manifest, result, ErrInvalid.Errorf("the backup has no tenant %q: it is of an earlier release, and so has only %s", tenantName, tenant.Anonymous)
	}
	result = manifest.describeBackup()
	result.TransferredBytes = result.Size
	progress.StartStage("verifying", result.Size)
	for _, file := range manifest.listAllFiles() {
		err := readPages(directory, file, func(page []byte) error {
			progress.Done.Add(4 + int64(len(page)))
			return ctx.Err()
		})
		if err != nil {
			return manifest, result, err
		}
	}
	return manifest, result, nil
}

func (s *targetSession) restoreLegacyBackup(ctx context.Context, epoch epochInfo, options RestoreOptions) (result Result, err error) {
	manifest, result, err := verifyLegacyBackup(ctx, options, s.client.Tenant, s.progress)
	if err != nil {
		return result, err
	}
	run := s.newSampleRun(tenant.Anonymous.String(), int64(xxh3.HashString(manifest.FilesSHA256)|1), s.options.Target, manifest.pageSet)
	claim, err := s.startClaim(ctx, epoch, claimRequest{
		Claim: restoreClaim{BackupID: manifest.getID(), Tenant: tenant.Anonymous.String(), LeaseIDs: []int64{run.options.restoreID}}, AbandonedID: options.AbandonedID, Senders: estimateSenders(manifest.Watermark),
		InitialDocuments: manifest.listInitialDocuments(),
	})
	if err != nil {
		return result, err
	}
	err = withWorkDirectory(s.options.TempDirectory, epoch.ClusterID, run.options.restoreID, func(workDirectory string) (err error) {
		result.Warning, err = restoreSamples(ctx, claim, workDirectory, []*sampleRun{run})
		return err
	})
	return result, claim.finishClaim(ctx, err, nil)
}
