package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"

	"panedb/internal/backup/repository"
	"panedb/internal/disk"
	"panedb/internal/panics"
	"panedb/internal/partition"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// A restore by samples first converts each checkpoint to pages, in its work directory. So a damaged backup changes no cluster.
//
//	PARTITION/checkpoint/     the downloaded files, until they are converted
//	PARTITION/NUMBER/*.pages  those of one tenant
//	PARTITION/pages.json      a convertedPartition, which is written last
//	tenant-NAME/recorded.pages
const convertedListName = "pages.json"

// convertedPartition holds the pages of each tenant, by its name.
type convertedPartition map[string]*pageSet

// converter turns the checkpoints of a backup into pages.
type converter struct {
	*targetSession
	backup        *repository.Manifest
	workDirectory string
	// selectedTenant is empty for all.
	selectedTenant string
	states         ruleStates
	// installed holds the partitions that have their checkpoints, and so the samples of the pending deletions.
	installed       map[int]bool
	downloadedBytes atomic.Int64
}

// convertPartitions returns the pages of all partitions or, with omitsInstalled, of those that are not installed.
func (c *converter) convertPartitions(ctx context.Context, omitsInstalled bool) (convertedPartition, error) {
	var omitted map[int]bool
	if omitsInstalled {
		omitted = c.installed
	}
	var size int64
	for id, checkpoint := range c.backup.Partitions {
		if !omitted[id] {
			size += repository.SumSizes(checkpoint.Files)
		}
	}
	c.startByteStage("converting", size)
	converted := make([]convertedPartition, len(c.backup.Partitions))
	group, groupContext := panics.NewGroup(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentPartitions))
	for id, checkpoint := range c.backup.Partitions {
		if !omitted[id] {
			group.Go(func() (err error) {
				defer c.progress.Done.Add(repository.SumSizes(checkpoint.Files))
				converted[id], err = c.convertPartition(groupContext, id)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	merged := convertedPartition{}
	for id, part := range converted {
		for name, pages := range part {
			if c.installed[id] {
				pages.PendingFiles, pages.StateFiles = nil, nil
			}
			merged[name] = cmp.Or(merged[name], new(pageSet)).addPages(pages)
		}
	}
	for _, pages := range merged {
		slices.SortStableFunc(pages.Files, func(a, b File) int { return cmp.Compare(a.MinTime, b.MinTime) })
	}
	return merged, nil
}

func (c *converter) convertPartition(ctx context.Context, id int) (converted convertedPartition, err error) {
	directory := filepath.Join(c.workDirectory, strconv.Itoa(id))
	if content, err := os.ReadFile(filepath.Join(directory, convertedListName)); err == nil && json.Unmarshal(content, &converted) == nil {
		return converted, nil
	}
	checkpointDirectory := filepath.Join(directory, "checkpoint")
	if err := errors.Join(os.RemoveAll(directory), disk.CreateDirectory(checkpointDirectory)); err != nil {
		return nil, err
	}
	for _, file := range c.backup.Partitions[id].Files {
		if err := c.downloadFile(ctx, file, checkpointDirectory); err != nil {
			return nil, err
		}
	}
	if converted, err = c.convertCheckpoint(ctx, id, checkpointDirectory); err != nil {
		return nil, fmt.Errorf("partition %d of the backup: %w", id, err)
	}
	content, _ := json.Marshal(converted) // Strings, integers and their containers always marshal.
	return converted, errors.Join(os.RemoveAll(checkpointDirectory), disk.ReplaceFile(filepath.Join(directory, convertedListName), content, disk.PrivateFileMode))
}

func (c *converter) downloadFile(ctx context.Context, file repository.File, directory string) error {
	output, err := os.OpenFile(filepath.Join(directory, file.Name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, disk.PrivateFileMode)
	if err != nil {
		return err
	}
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(cap(c.relaySlots))
	for _, chunk := range file.ListChunks() {
		group.Go(func() error {
			return c.visitChunk(ctx, chunk, func(content []byte) error {
				c.downloadedBytes.Add(chunk.Size)
				_, err := output.WriteAt(content, chunk.Offset)
				return err
			})
		})
	}
	return errors.Join(group.Wait(), output.Close())
}

// downloadRecorded returns the pages of repository.Tenant.Recorded.
func (c *converter) downloadRecorded(ctx context.Context, owner tenant.ID, recorded repository.File) (file File, err error) {
	directory := filepath.Join(c.workDirectory, "tenant-"+owner.String())
	file = File{Name: filepath.Join(filepath.Base(directory), recorded.Name), NewestTime: math.MinInt64, Size: recorded.Size}
	if err := disk.CreateDirectory(directory); err != nil {
		return file, err
	} else if err := c.downloadFile(ctx, recorded, directory); err != nil {
		return file, err
	} else if file.SHA256, err = hashFile(filepath.Join(c.workDirectory, file.Name)); err != nil {
		return file, err
	}
	err = readSeries(c.workDirectory, file, func(series Series) error {
		file.SampleCount, file.NewestTime = file.SampleCount+int64(len(series.Timestamps)), max(file.NewestTime, slices.Max(series.Timestamps))
		return nil
	})
	return file, err
}

func (c *converter) convertCheckpoint(ctx context.Context, id int, directory string) (convertedPartition, error) {
	set, local, err := partition.OpenExport(topology.PartitionID(id), directory)
	if err != nil {
		return nil, err
	}
	defer local.Close()
	// The backup's epoch agrees with its recorded points. A short --epoch-retention can have ended it before the checkpoint.
	request := exportRequest{partition: local.ID(), epoch: topology.Epoch{Number: c.backup.Epoch, Watermark: c.backup.Watermark}, tenant: tenant.Anonymous}
	reader, err := set.OpenReader(ctx, request.partition, request.epoch, request.tenant)
	if errors.Is(err, store.ErrEpochUnavailable) {
		request.epoch = local.LastBarrier()
		reader, err = set.OpenReader(ctx, request.partition, request.epoch, request.tenant)
	}
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	tenants, err := reader.ListTenants()
	if err != nil {
		return nil, err
	}
	converted := convertedPartition{}
	for index, owner := range tenants {
		if c.selectedTenant == "" || c.selectedTenant == owner.String() {
			request.tenant = owner
			if converted[owner.String()], err = c.convertTenant(ctx, set, request, reader.GetExtent(), fmt.Sprintf("%d/%d/", id, index)); err != nil {
				return nil, err
			}
		}
	}
	for owner, entries := range local.ListMetadataByTenant() {
		if c.selectedTenant == "" || c.selectedTenant == owner.String() {
			converted[owner.String()] = cmp.Or(converted[owner.String()], new(pageSet)).addPages(&pageSet{Metadata: entries})
		}
	}
	return converted, nil
}

// convertTenant writes files whose names start with namePrefix. request selects the partition, the epoch and the tenant.
func (c *converter) convertTenant(ctx context.Context, set *partition.Set, request exportRequest, extent store.Extent, namePrefix string) (*pageSet, error) {
	err := disk.CreateDirectory(filepath.Join(c.workDirectory, namePrefix))
	// writeFile and writeSlices do nothing after an error.
	writeFile := func(name string, minTime, maxTime int64) (files []File) {
		if err != nil {
			return nil
		}
		writer := newFileWriter(c.workDirectory, minTime)
		writer.info.Name = namePrefix + cmp.Or(name, fmt.Sprintf("%d-%s", request.pendingID, writer.info.Name))
		copyErr := copyPages(writer, 0, minTime, maxTime, func(firstID store.SeriesID, minTime, maxTime int64) (exportReply, error) {
			request.firstID, request.minTime, request.maxTime = firstID, minTime, maxTime
			reply, err := exportFromSet(ctx, set, request)
			return reply, cmp.Or(err, ctx.Err())
		})
		files, err = writer.finish()
		err = errors.Join(copyErr, err)
		return files
	}
	writeSlices := func(minTime, maxTime int64) (files []File) {
		maxTime = min(maxTime, extent.NewestTime)
		for start := max(minTime, extent.OldestTime); err == nil && start <= maxTime; start += sliceWidth {
			files = append(files, writeFile("", start, min(start+sliceWidth-1, maxTime))...)
		}
		return files
	}
	deletions, pages := c.states[request.tenant.String()].Deletions, new(pageSet)
	if len(deletions) > 0 {
		request.lastPendingID = int64(deletions[len(deletions)-1].ID)
	}
	for _, pending := range deletions {
		request.pendingID = int64(pending.ID)
		pages.PendingFiles = append(pages.PendingFiles, writeSlices(max(pending.MinTime, pending.PendingFrom), pending.MaxTime))
	}
	request.pendingID = 0
	pages.Files = writeSlices(math.MinInt64, math.MaxInt64)
	if err == nil {
		pages.ClientFiles, err = c.convertClientSamples(ctx, set, request, namePrefix)
	}
	for _, request.statePart = range slices.Sorted(maps.Keys(stateFileNames)) {
		minTime := c.backup.Watermark - c.backup.Lateness - recordedMargin - sliceWidth
		if request.statePart == partition.AllOwnerships {
			minTime = min(minTime, extent.OldestTime)
		}
		for _, file := range writeFile(stateFileNames[request.statePart], minTime, max(extent.NewestTime, 0)) {
			pages.StateFiles = append(pages.StateFiles, File{Name: file.Name, Size: file.Size, SHA256: file.SHA256})
		}
	}
	return pages, err
}

func hashFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	checksum := sha256.New()
	_, err = file.WriteTo(checksum)
	return fmt.Sprintf("%x", checksum.Sum(nil)), err
}
