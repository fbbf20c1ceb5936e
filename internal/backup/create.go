package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/api"
	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/backup/transfer"
	"panedb/internal/panics"
	"panedb/internal/rules/recording"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

const (
	// maxCreateAttempts bounds the epochs that one backup tries. An attempt reuses the chunks of the earlier ones.
	maxCreateAttempts = 5
	// maxDeletionRetries bounds the attempts that are dropped for a concurrent deletion, so that continuous ones prevent no backup.
	maxDeletionRetries = 3
	// uploaderTimeout is how long a backup waits for a node that has failed. Another replica has other files, which must all be uploaded.
	uploaderTimeout = time.Minute
	// maxConcurrentPartitions bounds those of one node that are transferred at a time.
	maxConcurrentPartitions = 4
)

var errDeletionsChanged = errors.New("a deletion began or ended while the checkpoints were taken")

const partialDeletionWarning = "deletions ran during every attempt, so the backup may have a part of their samples; repeat them after a restore"

// CreateOptions configure a backup.
type CreateOptions struct {
	TargetOptions
	// KeepCount, unless it is 0, is the number of the cluster's backups that the target keeps.
	KeepCount int
	// VerifiesChunks reads every chunk that the backup reuses, also those with a known fingerprint.
	VerifiesChunks bool
}

// createRun is the state of one Create.
type createRun struct {
	*targetSession
	verifiesChunks bool
	lock           *repository.Lock
	// storedChunks is what the target had at the start of the attempt.
	storedChunks repository.ChunkSet
	// intactChunks holds, by its key, the fingerprint of each chunk that the run has reused, and 0 for each that it has uploaded.
	intactChunks sync.Map
	// knownFingerprints holds those of the previous backups.
	knownFingerprints map[uint64]bool
	scrub             scrubSelection
	// knownFiles holds the files of the previous backups by their ContentID, and previousNodes the cluster's uploaders.
	knownFiles    map[string]repository.File
	previousNodes []topology.NodeID
	failedNodes   map[topology.NodeID]bool
	uploadedBytes atomic.Int64
	// overlappedCount is the number of attempts whose checkpoints have overlapped a deletion, and hasOverlap tells that of the last.
	overlappedCount int
	hasOverlap      bool
}

// Create adds a backup to a target. It holds every sample that was acknowledged before the call. After an
// error it can be run again, and uploads only the rest. An error with a Result.ID is that of the pruning.
func Create(ctx context.Context, client api.Client, options CreateOptions, progress *Progress) (Result, error) {
	if client.Tenant != "" {
		return Result{}, errors.New("a backup holds all tenants; omit --tenant, which selects one at a restore")
	}
	target, err := openTarget(ctx, client, options.TargetOptions, progress)
	if err != nil {
		return Result{}, err
	}
	target.nodeTimeout = uploaderTimeout
	r := &createRun{targetSession: target, verifiesChunks: options.VerifiesChunks, failedNodes: map[topology.NodeID]bool{}}
	epoch, err := r.openEpoch(ctx, map[string]int64{"min_watermark": 0})
	if err != nil {
		return Result{}, err
	} else if epoch.ClusterVersion < topology.ClusterVersion5 {
		return Result{}, fmt.Errorf("the cluster has not reached version %d; upgrade all its nodes, or run the command of their release", topology.ClusterVersion5)
	}
	manifest, warning, err := r.createBackup(ctx, epoch)
	if errors.Is(err, bucket.ErrRefused) && options.KeepCount > 0 && r.freeSpace(ctx) {
		manifest, warning, err = r.createBackup(ctx, epoch)
	}
	if err != nil {
		return Result{}, err
	}
	result := describeBackup(manifest)
	result.TransferredBytes, result.Warning = r.uploadedBytes.Load(), warning
	success := Success{result.ID, r.repository.Bucket.String(), manifest.CreatedAt, result.Size, result.TransferredBytes}
	if err := r.sendUpdate(ctx, clusterUpdate{Backup: &success}); err != nil {
		result.Warning = cmp.Or(result.Warning, "the status of the cluster does not show this backup: "+err.Error())
	}
	if options.KeepCount > 0 {
		progress.StartStage("pruning", 1)
		if result.Pruned, err = r.repository.Prune(ctx, manifest, options.KeepCount); err != nil {
			err = fmt.Errorf("backup %s is complete, but the pruning failed: %w", result.ID, err)
		}
	}
	return result, err
}

// freeSpace reports whether it has deleted chunks that no backup has, which a full target needs before the pruning that follows a backup.
func (r *createRun) freeSpace(ctx context.Context) bool {
	r.progress.StartStage("pruning", 1)
	var intactKeys []string
	for key := range r.intactChunks.Range {
		intactKeys = append(intactKeys, key.(string))
	}
	r.intactChunks.Clear()                               // Another pruning can delete them before the next lock.
	result, _ := r.repository.FreeSpace(ctx, intactKeys) // The error of the backup is the one to report.
	return result.ChunkBytes > 0
}

func (r *createRun) createBackup(ctx context.Context, epoch epochInfo) (manifest *repository.Manifest, warning string, err error) {
	r.progress.StartStage("listing the target", 1)
	lock, err := r.repository.LockForBackup(ctx)
	if err != nil {
		return nil, "", err
	}
	defer lock.Release()
	r.lock = lock
	if err := r.readPreviousBackups(lock.Context, epoch.ClusterID); err != nil {
		return nil, "", err
	}
	for attempt := 1; ; attempt++ {
		if manifest, warning, err = r.uploadEpoch(lock.Context); err == nil {
			if manifest.CreatedAt, manifest.HasPartialDeletion = epoch.Clock, r.hasOverlap; r.hasOverlap {
				warning = strings.TrimSuffix(partialDeletionWarning+"; "+warning, "; ")
			}
			if err := r.setFingerprints(lock.Context, manifest); err != nil {
				return nil, "", err
			}
			return manifest, warning, r.repository.CommitBackup(lock, manifest)
		}
		failure, isNodeFailure := errors.AsType[*nodeError](err)
		if isNodeFailure = isNodeFailure && errors.Is(err, transfer.ErrFilesLost); isNodeFailure {
			r.failedNodes[failure.request.Node] = true
		}
		if attempt == maxCreateAttempts || !isNodeFailure && !errors.Is(err, errDeletionsChanged) {
			return nil, "", cmp.Or(context.Cause(lock.Context), err)
		}
	}
}

// readPreviousBackups reads the manifests back to the cluster's last one. Those of another have the files of a restored cluster.
func (r *createRun) readPreviousBackups(ctx context.Context, clusterID string) error {
	const maxManifestCount = 8
	ids, err := r.repository.ListBackups(ctx)
	r.knownFiles, r.knownFingerprints = map[string]repository.File{}, map[uint64]bool{}
	for _, id := range slices.Backward(ids[max(len(ids)-maxManifestCount, 0):]) {
		previous, err := r.repository.ReadManifest(ctx, id)
		if errors.Is(err, repository.ErrInvalid) || errors.Is(err, bucket.ErrNotFound) {
			continue
		} else if err != nil {
			return err
		}
		for _, partition := range previous.Partitions {
			for _, file := range partition.Files {
				r.knownFiles[file.ContentID] = file
			}
			if previous.ClusterID == clusterID {
				r.previousNodes = append(r.previousNodes, partition.Node)
			}
		}
		for _, fingerprint := range previous.Fingerprints {
			r.knownFingerprints[fingerprint] = true
		}
		if previous.ClusterID == clusterID {
			r.scrub.round = previous.ScrubRound + 1
			break
		}
	}
	return err
}

// chooseUploader prefers the node of the previous backup. Otherwise its choice is equal for a run that resumes another.
func (r *createRun) chooseUploader(layout clusterLayout, id int) topology.NodeID {
	replicas := layout.Replicas[id]
	rotated := slices.Concat(replicas[id%len(replicas):], replicas[:id%len(replicas)])
	getRank := func(node topology.NodeID) int {
		switch {
		case len(r.failedNodes) > 0 && !layout.IsAlive[node]: // The run has waited once for all nodes of a failed zone.
			return 4
		case id < len(r.previousNodes) && r.previousNodes[id] == node && !r.failedNodes[node]:
			return 0
		case !layout.IsAlive[node]:
			return 3
		case r.failedNodes[node]:
			return 2
		}
		return 1
	}
	return slices.MinFunc(rotated, func(a, b topology.NodeID) int { return getRank(a) - getRank(b) })
}

// uploadEpoch returns the manifest of a new epoch, whose chunks it has stored.
func (r *createRun) uploadEpoch(ctx context.Context) (manifest *repository.Manifest, warning string, err error) {
	if r.storedChunks, err = r.repository.ListChunks(ctx); err != nil {
		return nil, "", err
	}
	epoch, states, err := r.openRulesEpoch(ctx)
	if err != nil {
		return nil, "", err
	}
	layout, err := r.fetchLayout(ctx)
	if err != nil {
		return nil, "", err
	}
	manifest = &repository.Manifest{
		ClusterID: epoch.ClusterID, ClusterVersion: epoch.ClusterVersion, PartitionLabel: layout.PartitionLabel, LabelSettings: epoch.LabelSettings,
		Epoch: epoch.Epoch, Watermark: epoch.Watermark, Lateness: epoch.Lateness, ReplicaLabels: epoch.ReplicaLabels, RestoredBackups: layout.RestoredBackups,
		Partitions: make([]repository.Partition, len(layout.Replicas)), Tenants: []repository.Tenant{{Name: tenant.Anonymous.String(), Rules: epoch.Rules}},
	}
	for _, name := range slices.Sorted(maps.Keys(epoch.TenantRules)) {
		manifest.Tenants = append(manifest.Tenants, repository.Tenant{Name: name, Rules: epoch.TenantRules[name]})
	}
	for id := range manifest.Partitions {
		manifest.Partitions[id].Node = r.chooseUploader(layout, id)
	}
	sessionName := transfer.BackupSessionPrefix + rand.Text()
	defer r.notifyNodes(context.WithoutCancel(ctx), layout.listNodes(), transfer.End, sessionName)
	defer startRenewals(ctx, func(ctx context.Context) { r.notifyNodes(ctx, layout.listNodes(), transfer.Renew, sessionName) })()

	// The recorded points need the epoch, so slow uploads must not delay them.
	var recorded map[string]repository.Tenant
	group, ctx := panics.NewGroup(ctx)
	group.Go(func() (err error) {
		recorded, warning, err = r.uploadAllRecorded(ctx, epoch, states)
		return err
	})
	group.Go(func() error {
		if err := r.pinCheckpoints(ctx, sessionName, manifest, states); err != nil {
			return err
		}
		defer r.progress.StartStage("reading the newest points of recording rules", 1)
		return r.uploadCheckpoints(ctx, sessionName, manifest.Partitions)
	})
	err = group.Wait()
	for index := range manifest.Tenants {
		listed := &manifest.Tenants[index]
		listed.Recorded, listed.Omission = recorded[listed.Name].Recorded, recorded[listed.Name].Omission
	}
	return manifest, warning, err
}

// ruleStates holds the state of the rules of each tenant, by its name.
type ruleStates map[string]recording.BackupState

func (s ruleStates) listDeletionIDs() (ids []uint64) {
	for _, state := range s {
		for _, pending := range state.Deletions {
			ids = append(ids, pending.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

func (s *session) openRulesEpoch(ctx context.Context) (epoch epochInfo, states ruleStates, err error) {
	epoch, err = s.waitForEpoch(ctx, map[string]int64{"min_watermark": 0, "rules": 1})
	states = ruleStates{}
	for name, encoded := range epoch.listRules() {
		if err == nil {
			states[name], err = decodeRules(encoded)
		}
	}
	return epoch, states, err
}

// visitPartitions calls visit for each partition, concurrently for those of different nodes.
func visitPartitions(ctx context.Context, count int, getNode func(id int) topology.NodeID, visit func(ctx context.Context, id int) error) error {
	slots := map[topology.NodeID]chan struct{}{}
	group, ctx := panics.NewGroup(ctx)
	for id := range count {
		node := getNode(id)
		if slots[node] == nil {
			slots[node] = make(chan struct{}, maxConcurrentPartitions)
		}
		nodeSlots := slots[node]
		group.Go(func() error {
			release, err := transfer.AcquireSlot(ctx, nodeSlots)
			if err != nil {
				return err
			}
			defer release()
			return visit(ctx, id)
		})
	}
	return group.Wait()
}

// pinCheckpoints sets the partitions, the documents, the rule definitions and the other tenants of manifest. A checkpoint is some seconds later than the
// epoch. That adds only samples, among them recorded points after their boundary, as after a crash of the node that stores those.
func (r *createRun) pinCheckpoints(ctx context.Context, sessionName string, manifest *repository.Manifest, states ruleStates) error {
	partitions := manifest.Partitions
	r.progress.StartStage("taking checkpoints", int64(len(partitions)))
	firstVersion, err := r.sumDeletionVersions(ctx, sessionName, partitions)
	if err != nil {
		return err
	}
	err = visitPartitions(ctx, len(partitions), func(id int) topology.NodeID { return partitions[id].Node }, func(ctx context.Context, id int) error {
		defer r.progress.Done.Add(1)
		request := transfer.Request{Operation: transfer.Pin, Node: partitions[id].Node, Session: sessionName, Partition: topology.PartitionID(id), Epoch: manifest.Epoch}
		reply, err := r.callNode(ctx, request)
		partitions[id] = reply.Partition
		return err
	})
	if err != nil {
		return err
	}
	lastVersion, err := r.sumDeletionVersions(ctx, sessionName, partitions)
	if err != nil {
		return err
	} else if r.hasOverlap = lastVersion != firstVersion; r.hasOverlap {
		if r.overlappedCount++; r.overlappedCount <= maxDeletionRetries {
			return errDeletionsChanged
		}
	}
	_, later, err := r.openRulesEpoch(ctx)
	if err != nil {
		return err
	} else if !slices.Equal(states.listDeletionIDs(), later.listDeletionIDs()) {
		return errDeletionsChanged
	}
	layout, err := r.fetchLayout(ctx)
	manifest.Documents, manifest.Tenants[0].Definitions = layout.Documents, layout.Definitions
	for _, id := range layout.Tenants {
		if _, isListed := states[id.String()]; !isListed {
			manifest.Tenants = append(manifest.Tenants, repository.Tenant{Name: id.String()})
		}
	}
	for index, listed := range manifest.Tenants {
		manifest.Tenants[index].ImportSources = layout.ImportSources[listed.Name]
	}
	return err
}

// sumDeletionVersions has a higher result after a deletion in any partition.
func (r *createRun) sumDeletionVersions(ctx context.Context, sessionName string, partitions []repository.Partition) (uint64, error) {
	var sum atomic.Uint64
	err := visitPartitions(ctx, len(partitions), func(id int) topology.NodeID { return partitions[id].Node }, func(ctx context.Context, id int) error {
		reply, err := r.callNode(ctx, transfer.Request{Operation: transfer.Inspect, Node: partitions[id].Node, Session: sessionName, Partition: topology.PartitionID(id)})
		sum.Add(reply.DeletionVersion)
		return err
	})
	return sum.Load(), err
}

// uploadCheckpoints sets the checksums of the files.
func (r *createRun) uploadCheckpoints(ctx context.Context, sessionName string, partitions []repository.Partition) error {
	r.scrub.backupBytes = repository.SumSizes((&repository.Manifest{Partitions: partitions}).ListFiles())
	r.startByteStage("saving", r.scrub.backupBytes)
	return visitPartitions(ctx, len(partitions), func(id int) topology.NodeID { return partitions[id].Node }, func(ctx context.Context, id int) error {
		request := transfer.Request{Operation: transfer.Release, Node: partitions[id].Node, Session: sessionName, Partition: topology.PartitionID(id)}
		group, fileContext := panics.NewGroup(ctx)
		group.SetLimit(2)
		for index := range partitions[id].Files {
			group.Go(func() error { return r.uploadFile(fileContext, request, &partitions[id].Files[index]) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		_, _ = r.callNodeOnce(ctx, request, nil) // The end of the session does the same later.
		return nil
	})
}

// uploadFile reads no file of the node whose chunks are intact in the target. request selects the checkpoint.
func (r *createRun) uploadFile(ctx context.Context, request transfer.Request, file *repository.File) error {
	request.File = *file
	if known, isKnown := r.knownFiles[file.ContentID]; isKnown && known.Size == file.Size {
		file.Checksums = known.Checksums
	} else {
		request.Operation = transfer.Hash
		reply, err := r.callNode(ctx, request)
		if file.Checksums = reply.Checksums; err != nil {
			return err
		}
	}
	if err := file.Validate(); err != nil {
		return err
	}
	r.lock.AssignKeys(file)
	request.Operation = transfer.Read
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(transfer.MaxConcurrentChunks)
	for _, chunk := range file.ListChunks() {
		request := request
		request.Chunk = chunk
		group.Go(func() error {
			defer r.progress.Done.Add(chunk.Size)
			return r.storeChunk(ctx, chunk, func() error { return r.uploadChunk(ctx, request) })
		})
	}
	return group.Wait()
}

func (r *createRun) uploadChunk(ctx context.Context, request transfer.Request) error {
	release, err := r.acquireChunkSlot(ctx, request.Node)
	if err != nil {
		return err
	}
	defer release()
	if r.signer != nil {
		return r.callNodeSigned(ctx, request, func(ctx context.Context) (bucket.SignedRequest, error) {
			return r.signer.SignPut(ctx, request.Chunk.GetKey(), request.Chunk.Checksum)
		})
	}
	var content []byte
	buffer := transfer.AcquireBuffer()
	if err := r.retryRequest(ctx, request, func(ctx context.Context) (err error) {
		_, content, err = r.exchangeMessage(ctx, transfer.EncodeMessage(request, nil), buffer[:0])
		return err
	}); err != nil {
		return err
	}
	if err = r.repository.PutChunk(ctx, request.Chunk, content); errors.Is(err, ErrInvalid) {
		return &nodeError{request, transfer.ErrFilesLost.Errorf("%v", err)}
	} else if err == nil {
		buffer.Release()
	}
	return err
}

// uploadAllRecorded returns the results of uploadRecorded by the name of the tenant, and one of their warnings.
func (r *createRun) uploadAllRecorded(ctx context.Context, epoch epochInfo, states ruleStates) (files map[string]repository.Tenant, warning string, err error) {
	var mutex sync.Mutex
	files = map[string]repository.Tenant{}
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(maxConcurrentPartitions)
	for name, state := range states {
		if name != tenant.Anonymous.String() && len(state.Definitions) == 0 {
			continue
		}
		group.Go(func() error {
			file, added, err := r.uploadRecorded(ctx, epoch, name)
			if errors.Is(err, errPointsUnavailable) && len(state.Definitions) > 0 {
				added, err = "the newest recorded points are omitted, and only a restore into an empty cluster computes them again: "+err.Error(), nil
			}
			result := repository.Tenant{Recorded: file, Omission: added}
			if added != "" && name != tenant.Anonymous.String() {
				added = fmt.Sprintf("tenant %q: %s", name, added)
			}
			mutex.Lock()
			defer mutex.Unlock()
			files[name], warning = result, cmp.Or(warning, added)
			return err
		})
	}
	err = group.Wait()
	return files, warning, err
}

// uploadRecorded stores the unstored points of a tenant's recording rules, for a target that does not adopt the rules. It returns nil if there are none.
func (r *createRun) uploadRecorded(ctx context.Context, epoch epochInfo, tenantName string) (_ *repository.File, warning string, err error) {
	local := r.withTenant(tenantName)
	if local.directory, err = os.MkdirTemp(r.options.TempDirectory, "panedb-backup-"); err != nil {
		return nil, "", err
	}
	defer func() { _ = os.RemoveAll(local.directory) }() // A failure leaves only temporary files.
	pages, warning, err := local.copyRecorded(ctx, epoch)
	if err != nil || len(pages) == 0 {
		return nil, warning, err
	}
	source, err := os.Open(filepath.Join(local.directory, recordedFileName))
	if err != nil {
		return nil, "", err
	}
	defer source.Close()
	if err := os.RemoveAll(local.directory); err != nil { // A kill during the upload then leaves nothing.
		return nil, "", err
	}
	file := &repository.File{Name: recordedFileName, Size: pages[0].Size}
	for offset := int64(0); offset < file.Size; offset += repository.ChunkBytes {
		content := make([]byte, min(repository.ChunkBytes, file.Size-offset))
		if _, err := io.ReadFull(source, content); err != nil {
			return nil, "", err
		}
		file.Checksums = append(file.Checksums, sha256.Sum256(content))
		r.lock.AssignKeys(file)
		chunk := file.ListChunks()[len(file.Checksums)-1]
		if err := r.repository.PutChunk(ctx, chunk, content); err != nil {
			return nil, "", err
		}
		r.uploadedBytes.Add(chunk.Size)
	}
	return file, warning, nil
}
