package injector

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"panedb/internal/api"
	"panedb/internal/localcluster"
	"panedb/test/faults/history"
	"panedb/test/faults/workload"
)

const (
	// maxBackupDelay is the most by which a backup follows the start of its fault, or a failed attempt.
	maxBackupDelay    = 10 * time.Second
	maxBackupAttempts = 5
	// commandTimeout bounds `panedb backup` and `panedb restore`, which repeat a failing request for 5 minutes.
	commandTimeout = 7 * time.Minute
)

var backupIDPattern = regexp.MustCompile(`(?m)^Backup (\S+): transferred`)

// backups is the state of the backups of a run. They share one target, and may overlap.
type backups struct {
	running      sync.WaitGroup
	startedCount int
	// partitionCount is that of the source.
	partitionCount int

	mutex     sync.Mutex
	completed []completedBackup
}

// completedBackup is one whose command exited 0.
type completedBackup struct {
	number int
	id     string
}

// runTargetCommand runs `panedb backup` or `panedb restore` on the run's target. clusterDirectory has the admin token.
func (i *injector) runTargetCommand(command, nodeURL, clusterDirectory string, flags ...string) (output string, err error) {
	ctx, cancel := context.WithTimeout(i.ctx, commandTimeout)
	defer cancel()
	arguments := []string{command, filepath.Join(i.config.Directory, "backups"), "--url", nodeURL, "--token-file", filepath.Join(clusterDirectory, "admin-token")}
	content, err := exec.CommandContext(ctx, i.config.getLastExecutable(), append(arguments, flags...)...).CombinedOutput()
	return strings.TrimSpace(string(content)), err
}

// startBackup begins a backup soon after the next fault has begun. If it fails, it is run again through another random node.
func (i *injector) startBackup() {
	i.backups.startedCount++
	number, members := i.backups.startedCount, i.listMembers()
	random := rand.New(rand.NewPCG(i.config.Seed, 1<<37+uint64(number)))
	i.backups.running.Go(func() {
		for range maxBackupAttempts {
			if !workload.Sleep(i.ctx, time.Duration(random.Int64N(int64(maxBackupDelay)))) || i.takeBackup(number, members[random.IntN(len(members))]) {
				return
			}
		}
	})
}

// takeBackup reports whether the command has exited 0.
func (i *injector) takeBackup(number int, member *node) bool {
	for _, load := range i.loads {
		load.Recorder.Record(history.Event{BackupStart: number})
	}
	i.recordStep("backup %d begins on %v", number, member)
	output, err := i.runTargetCommand("backup", member.URL, i.config.Directory)
	match := backupIDPattern.FindStringSubmatch(output)
	if err != nil || match == nil {
		i.recordStep("backup %d has failed: %v: %s", number, err, output[strings.LastIndexByte(output, '\n')+1:])
		return false
	}
	i.recordStep("backup %d is %s", number, match[1])
	i.backups.mutex.Lock()
	defer i.backups.mutex.Unlock()
	i.backups.completed = append(i.backups.completed, completedBackup{number, match[1]})
	return true
}

// restoreBackups restores up to Config.RestoreCount of the complete backups, evenly spaced and the last one first.
func (i *injector) restoreBackups() {
	completed := i.backups.completed
	if len(completed) == 0 && i.ctx.Err() == nil {
		i.load.Recorder.RecordFailure("none of %d backups is complete", i.backups.startedCount)
	}
	count := min(len(completed), i.config.RestoreCount)
	for turn := 0; turn < count && i.ctx.Err() == nil; turn++ {
		backup := completed[len(completed)-1-turn*len(completed)/count]
		if err := i.restoreBackup(backup, turn); err != nil && i.ctx.Err() == nil {
			i.load.Recorder.RecordFailure("restore backup %d: %v", backup.number, err)
		}
	}
}

// restoreBackup restores into a new cluster with another node count, on the ports of the stopped source, and reads
// it. On every second turn that cluster has another partition count too, so it is restored by samples.
func (i *injector) restoreBackup(backup completedBackup, turn int) error {
	config := localcluster.Config{
		Executable: i.config.getLastExecutable(), Directory: filepath.Join(i.config.Directory, "restored-"+strconv.Itoa(backup.number)),
		NodeCount: []int{4, 1, 2, 5}[turn%4], BasePort: i.config.BasePort, Options: map[string]any{"rules": i.config.getRulePath()},
	}
	if config.NodeCount == i.config.NodeCount {
		config.NodeCount = minNodeCount
	}
	maps.Copy(config.Options, i.config.NodeOptions)
	config.Options["partitions"] = i.backups.partitionCount + turn%2
	restored, err := localcluster.Configure(config)
	if err != nil {
		return err
	}
	defer func() {
		for _, n := range restored.Nodes {
			n.Kill()
		}
	}()
	if err := errors.Join(restored.Start(), i.waitUntil(restored.WaitReady)); err != nil {
		return err
	}
	output, err := i.runTargetCommand("restore", restored.Nodes[0].URL, config.Directory, "--backup", backup.id)
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	i.load.Recorder.RecordNote("backup %d is restored into %d nodes: %s", backup.number, config.NodeCount, strings.ReplaceAll(output, "\n", " "))
	// No sender continues, so the samples after the backup's watermark show only after this call.
	end, client := time.Now().UnixMilli(), api.Client{URL: restored.Nodes[0].URL, Token: restored.AdminToken, HTTP: adminHTTPClient}
	end -= end%history.WitnessWidth + history.WitnessWidth
	if err := i.waitUntil(func(ctx context.Context) error {
		return client.Call(ctx, http.MethodPost, "/api/v1/admin/watermark", nil, nil)
	}); err != nil {
		return err
	}
	var readers sync.WaitGroup
	for _, load := range i.loads {
		readers.Go(func() { load.ReadRestored(i.ctx, restored.URLs(), end, backup.number) })
	}
	readers.Wait()
	return nil
}
