package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/backup/transfer"
	"panedb/internal/panics"
	"panedb/internal/partition"
	"panedb/internal/rules/recording"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// maxStagingAttempts bounds how often a restore follows replicas that have moved or lost their files.
const maxStagingAttempts = 5

// installRun gives the checkpoints of a backup to the empty partitions of a cluster. It changes no partition before every
// replica has its files. Each partition is then installed by one command of its log, unless a sender has written to it first.
type installRun struct {
	*targetSession
	backup    *repository.Manifest
	claim     *claimHolder
	restoreID int64
	layout    clusterLayout
	// states has that of each partition.
	states []partition.InstallState
	// lastDeletionIDs has transfer.Reply.LastDeletionID of each partition that the run has staged.
	lastDeletionIDs []atomic.Uint64
	downloadedBytes atomic.Int64
	// isIntact is false if a partition that an earlier run has installed may have lost samples since.
	isIntact bool
}

func (r *installRun) newRequest(operation transfer.Operation, node topology.NodeID, id int) transfer.Request {
	return transfer.Request{Operation: operation, Node: node, Session: partition.FormatStagingName(r.restoreID), Partition: topology.PartitionID(id)}
}

func (r *installRun) isInstalled(id int) bool { return r.states[id].RestoreID == r.restoreID }

// listInstalled returns the installed partitions, as the keys of a map.
func (r *installRun) listInstalled() map[int]bool {
	installed := map[int]bool{}
	for id := range r.states {
		if r.isInstalled(id) {
			installed[id] = true
		}
	}
	return installed
}

// visitPartitions is the function of that name, with each partition counted for the replica that downloads it.
func (r *installRun) visitPartitions(ctx context.Context, visit func(ctx context.Context, id int) error) error {
	return visitPartitions(ctx, len(r.states), func(id int) topology.NodeID { return r.listReplicas(id)[0] }, visit)
}

// listReplicas varies the first replica with the partition.
func (r *installRun) listReplicas(id int) []topology.NodeID {
	replicas := r.layout.Replicas[id]
	return slices.Concat(replicas[id%len(replicas):], replicas[:id%len(replicas)])
}

// updateState sends an operation to each replica in turn until one has replied with a state for which isFinal holds.
func (r *installRun) updateState(ctx context.Context, operation transfer.Operation, id int, payload []byte, isFinal func(partition.InstallState) bool) error {
	return r.retry(ctx, func(ctx context.Context) (err error) {
		for _, node := range r.listReplicas(id) {
			var reply transfer.Reply
			if reply, err = r.callNodeOnce(ctx, r.newRequest(operation, node, id), payload); errors.Is(err, transfer.ErrFilesLost) {
				break
			} else if err != nil {
				continue
			} else if r.states[id] = reply.InstallState; !isFinal(reply.InstallState) {
				return partition.ErrBarrierMissing.Errorf("partition %d has not reached an epoch after those of the backup", id)
			}
			break
		}
		return err
	})
}

func (r *installRun) inspectPartitions(ctx context.Context) (err error) {
	if r.layout, err = r.fetchLayout(ctx); err != nil {
		return err
	}
	r.states = make([]partition.InstallState, len(r.layout.Replicas))
	return r.visitPartitions(ctx, func(ctx context.Context, id int) error {
		return r.updateState(ctx, transfer.Inspect, id, nil, func(partition.InstallState) bool { return true })
	})
}

// registerTenants fails if the cluster would not serve a tenant of the backup.
func (r *installRun) registerTenants(ctx context.Context) error {
	var names []string
	client := r.client
	for _, listed := range r.backup.Tenants {
		names, client.Tenant = append(names, listed.Name), listed.Name
	}
	if err := client.CheckTenant(ctx); err != nil {
		return err
	}
	return r.sendUpdate(ctx, clusterUpdate{Tenants: names})
}

// listOtherBackups returns the IDs of the target's other backups whose install is among unfinishedIDs.
func (r *installRun) listOtherBackups(ctx context.Context, unfinishedIDs []int64) ([]string, error) {
	ids, err := r.repository.ListBackups(ctx)
	return slices.DeleteFunc(ids, func(id string) bool { return id == r.backup.ID || !slices.Contains(unfinishedIDs, hashRestoreID(id)) }), err
}

// checkOtherInstalls fails if an unfinished restore of another backup has installed a partition.
func (r *installRun) checkOtherInstalls(ctx context.Context, unfinishedIDs []int64) error {
	ids, err := r.listOtherBackups(ctx, unfinishedIDs)
	for _, id := range ids {
		if slices.Contains(r.states, partition.InstallState{RestoreID: hashRestoreID(id)}) {
			return fmt.Errorf("the cluster has installed a part of backup %s; finish that with --backup %[1]s", id)
		}
	}
	return err
}

// inheritFiles takes over what other restores have staged in a cluster whose partitions are all empty.
func (r *installRun) inheritFiles(ctx context.Context, unfinishedIDs []int64) error {
	for _, id := range unfinishedIDs {
		if id == r.restoreID || slices.ContainsFunc(r.states, func(state partition.InstallState) bool { return !state.IsEmpty }) {
			continue
		}
		for _, node := range r.layout.listNodes() {
			request := r.newRequest(transfer.Inherit, node, 0)
			request.PreviousSession = partition.FormatStagingName(id)
			if _, err := r.callNode(ctx, request); err != nil {
				return err
			}
		}
	}
	return nil
}

// canContinue is false once senders have given a cluster without an installed partition its watermark.
func (r *installRun) canContinue(ctx context.Context) (bool, error) {
	epoch, err := r.waitForEpoch(ctx, map[string]int64{"min_watermark": 0})
	return epoch.Watermark == 0 || len(r.listInstalled()) > 0, err
}

// installPartitions installs those that are empty. They keep the pending deletions of keptDeletions, and apply the others.
func (r *installRun) installPartitions(ctx context.Context, keptDeletions []recording.Deletion) error {
	if err := r.inspectPartitions(ctx); err != nil {
		return err
	}
	nodes, sessionName := r.layout.listNodes(), partition.FormatStagingName(r.restoreID)
	r.notifyNodes(ctx, nodes, transfer.Renew, sessionName)
	defer startRenewals(ctx, func(ctx context.Context) {
		r.notifyNodes(ctx, nodes, transfer.Renew, sessionName)
		_ = r.sendUpdate(ctx, clusterUpdate{RestoreID: r.restoreID}) // The lease lasts for several renewals.
	})()
	for attempt := 1; ; attempt++ {
		err := r.stageAndInstall(ctx, keptDeletions)
		if err == nil || errors.Is(err, transfer.ErrLinksUnsupported) { // The empty partitions then get samples.
			break
		} else if errors.Is(err, errClaimEnded) {
			r.notifyNodes(ctx, nodes, transfer.End, sessionName)
			return err
		} else if attempt == maxStagingAttempts || !errors.Is(err, transfer.ErrFilesLost) {
			return err
		} else if err := r.inspectPartitions(ctx); err != nil {
			return err
		}
	}
	if r.isIntact && len(r.listInstalled()) > 0 {
		if err := r.claim.recordInstall(ctx); err != nil {
			return err
		}
	}
	r.progress.StartStage("taking checkpoints", int64(len(r.states)))
	err := r.visitPartitions(ctx, func(ctx context.Context, id int) error {
		defer r.progress.Done.Add(1)
		for _, node := range r.listReplicas(id) {
			if _, err := r.callNode(ctx, r.newRequest(transfer.Release, node, id)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		r.notifyNodes(ctx, slices.Concat(nodes, r.layout.listNodes()), transfer.End, sessionName)
	}
	return err
}

// stageAndInstall returns transfer.ErrFilesLost if a replica turns out to lack its files.
func (r *installRun) stageAndInstall(ctx context.Context, keptDeletions []recording.Deletion) error {
	if canContinue, err := r.canContinue(ctx); err != nil || !canContinue {
		return err
	}
	var size int64
	for id, state := range r.states {
		if state.IsEmpty {
			size += repository.SumSizes(r.backup.Partitions[id].Files)
		}
	}
	r.startByteStage("restoring", size)
	staged := r.layout.Replicas
	r.lastDeletionIDs = make([]atomic.Uint64, len(r.states))
	if err := r.visitPartitions(ctx, r.stagePartition); err != nil {
		return err
	} else if err := r.inspectPartitions(ctx); err != nil {
		return err
	} else if !slices.EqualFunc(staged, r.layout.Replicas, slices.Equal) {
		return transfer.ErrFilesLost.Errorf("replicas have moved during the restore")
	} else if canContinue, err := r.canContinue(ctx); err != nil || !canContinue {
		return err
	}
	return r.proposeInstalls(ctx, keptDeletions)
}

func (r *installRun) stagePartition(ctx context.Context, id int) error {
	if !r.states[id].IsEmpty {
		return nil
	}
	group, fileContext := panics.NewGroup(ctx)
	group.SetLimit(2)
	for _, file := range r.backup.Partitions[id].Files {
		group.Go(func() error { return r.stageFile(fileContext, id, file) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, node := range r.listReplicas(id) {
		group.Go(func() error {
			reply, err := r.callNode(ctx, r.newRequest(transfer.Prepare, node, id))
			r.lastDeletionIDs[id].CompareAndSwap(0, reply.LastDeletionID)
			return err
		})
	}
	return group.Wait()
}

// stageFile reads each chunk once, and only if a replica lacks it.
func (r *installRun) stageFile(ctx context.Context, id int, file repository.File) error {
	chunks := file.ListChunks()
	receivers := make([][]topology.NodeID, len(chunks))
	for _, node := range r.listReplicas(id) {
		request := r.newRequest(transfer.Hash, node, id)
		request.File = repository.File{Name: file.Name, Size: file.Size}
		staged, err := r.callNode(ctx, request)
		if err != nil {
			return err
		}
		for index, chunk := range chunks {
			if index >= len(staged.Checksums) || staged.Checksums[index] != chunk.Checksum {
				receivers[index] = append(receivers[index], node)
			}
		}
	}
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(transfer.MaxConcurrentChunks)
	for index, chunk := range chunks {
		group.Go(func() error {
			defer r.progress.Done.Add(chunk.Size)
			if len(receivers[index]) == 0 {
				return nil
			}
			request := r.newRequest(transfer.Write, receivers[index][0], id)
			request.File, request.Chunk, request.ForwardTo = repository.File{Name: file.Name, Size: file.Size}, chunk, receivers[index][1:]
			if err := r.stageChunk(ctx, request); err != nil {
				return fmt.Errorf("file %s: %w", file.Name, err)
			}
			r.downloadedBytes.Add(chunk.Size)
			return nil
		})
	}
	return group.Wait()
}

func (r *installRun) stageChunk(ctx context.Context, request transfer.Request) error {
	release, err := r.acquireChunkSlot(ctx, request.Node)
	if err != nil {
		return err
	}
	defer release()
	if r.signer != nil {
		return r.callNodeSigned(ctx, request, func(ctx context.Context) (bucket.SignedRequest, error) {
			return r.signer.SignGet(ctx, request.Chunk.GetKey())
		})
	}
	buffer := transfer.AcquireBuffer()
	message, err := r.repository.AppendUnverifiedChunk(ctx, append(buffer[:0], transfer.EncodeMessage(request, nil)...), request.Chunk)
	if err == nil {
		err = r.retryRequest(ctx, request, func(ctx context.Context) error {
			_, _, err := r.exchangeMessage(ctx, message, nil)
			return err
		})
	}
	if err == nil {
		buffer.Release()
	}
	return err
}

// findLastBarrier returns the highest epoch number and the highest watermark of any checkpoint.
func findLastBarrier(backup *repository.Manifest) (last topology.Epoch) {
	for _, checkpoint := range backup.Partitions {
		last.Number, last.Watermark = max(last.Number, checkpoint.LastBarrier.Number), max(last.Watermark, checkpoint.LastBarrier.Watermark)
	}
	return last
}

func (r *installRun) proposeInstalls(ctx context.Context, keptDeletions []recording.Deletion) error {
	r.progress.StartStage("installing", int64(len(r.states)))
	lastNumber := findLastBarrier(r.backup).Number
	// A new deletion takes its ID from the epoch number, and a partition ignores one that does not exceed its last.
	lastUsed := lastNumber
	for id := range r.lastDeletionIDs {
		lastUsed = max(lastUsed, r.lastDeletionIDs[id].Load())
	}
	if err := r.sendUpdate(ctx, clusterUpdate{RestoreID: r.restoreID, LastEpoch: lastUsed, Documents: r.backup.Documents}); err != nil {
		return err
	} else if err := r.claim.announceWrite(ctx); err != nil {
		return err
	}
	var keptIDs []uint64
	for _, kept := range keptDeletions {
		keptIDs = append(keptIDs, kept.ID)
	}
	commands := [][]byte{partition.EncodeDeletionSweep(math.MaxUint64, keptIDs)}
	for _, listed := range r.backup.Tenants {
		if owner, err := tenant.Parse(listed.Name); err != nil {
			return ErrInvalid.Errorf("%w", err)
		} else if owner == tenant.Anonymous || len(listed.Rules) > 0 {
			commands = append(commands, partition.EncodeDeletion(owner.QualifyMatchers([][]*labels.Matcher{{recording.NewStateMatcher()}}), math.MinInt64, math.MaxInt64))
		}
	}
	command := partition.EncodeInstall(r.restoreID, lastNumber, commands)
	return r.visitPartitions(ctx, func(ctx context.Context, id int) error {
		defer r.progress.Done.Add(1)
		if !r.states[id].IsEmpty {
			return nil
		}
		return r.updateState(ctx, transfer.Install, id, command, func(state partition.InstallState) bool { return !state.IsEmpty })
	})
}
