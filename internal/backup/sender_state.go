package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// A state page holds one partition.StatePart of some series. Like their samples, it names them by their labels:
//
//	page = version:byte zstd((labels blob(state))*)
const statePageVersion = 4

// targetStatePageBytes bounds the command that restores a page.
const targetStatePageBytes = 1 << 20

var stateFileNames = map[partition.StatePart]string{partition.Identities: "identities.pages", partition.Elections: "elections.pages", partition.AllOwnerships: "ownerships.pages"}

func isStatePage(page []byte) bool { return len(page) > 0 && page[0] == statePageVersion }

// exportStatePage is exportPage for the sender state. The sampleCount of its reply counts series.
func exportStatePage(reader *store.Reader, local *partition.Replica, request exportRequest) (exportReply, error) {
	reply, ids := exportReply{nextID: store.NoSeries}, reader.Select(nil, request.minTime, request.maxTime)
	start, _ := slices.BinarySearch(ids, request.firstID)
	var body wire.Encoder
	for batch := range slices.Chunk(ids[start:], seriesPerScan) {
		for index, state := range local.ExportSenderStates(request.statePart, batch) {
			if len(body.Bytes) >= targetStatePageBytes {
				reply.nextID = min(reply.nextID, batch[index])
			} else if state != nil {
				body.Labels(reader.Labels(batch[index]))
				body.Blob(state)
				reply.sampleCount++
			}
		}
		if reply.nextID != store.NoSeries {
			break
		}
	}
	reply.page = encodeStatePage(body.Bytes)
	return reply, reader.Err()
}

func encodeStatePage(body []byte) []byte {
	return getCompressor().EncodeAll(body, []byte{statePageVersion})
}

func decodeStatePage(page []byte) (states []ingest.SenderState, err error) {
	body, err := decompressPage(page)
	for decoder := wire.NewDecoder(body); err == nil && len(decoder.Rest()) > 0; {
		state := ingest.SenderState{Labels: decoder.Labels(), Encoded: decoder.Blob()}
		if err := errors.Join(decoder.Err(), partition.ValidateSenderState(state.Encoded)); err != nil {
			return nil, ErrInvalid.Errorf("decode a page of sender state: %w", err)
		}
		states = append(states, state)
	}
	return states, err
}

func (s *Service) restoreStatePage(ctx context.Context, page []byte, options restoreOptions) error {
	states, err := decodeStatePage(page)
	if err != nil {
		return err
	}
	minVersion := topology.ClusterVersion4
	for _, state := range states {
		minVersion = max(minVersion, partition.GetMinStateVersion(state.Encoded))
	}
	if version := s.config.Coordinator.Map().ClusterVersion; version < minVersion {
		return ingest.ErrUnavailable.Errorf("the sender state needs cluster version %d, and this node is at %d", minVersion, version)
	} else if err := s.announceWrite(ctx, options, 0); err != nil {
		return err
	}
	if _, err := s.config.Coordinator.SyncDocuments(ctx); err != nil {
		return err
	}
	for _, claim := range s.getClaims().Claims {
		if slices.Contains(claim.LeaseIDs, options.restoreID) {
			s.config.Ingest.ConvertForeignIdentities(states, claim.IdentitySwitch, claim.MergeSwitch)
		}
	}
	return s.config.Ingest.RestoreSenderStates(ctx, states, options.labelSettings)
}

// selectStateFiles returns those that can still affect a sample that the cluster accepts.
func selectStateFiles(manifest pageSet, epoch epochInfo) ([]File, error) {
	isRecent := manifest.getNewestTime() >= epoch.Watermark-epoch.Lateness-sliceWidth
	files := slices.DeleteFunc(slices.Clone(manifest.StateFiles), func(file File) bool {
		if path.Base(file.Name) == stateFileNames[partition.AllOwnerships] {
			return epoch.ClusterVersion < topology.ClusterVersion5
		}
		return !isRecent
	})
	if len(files) > 0 && epoch.ClusterVersion < topology.ClusterVersion4 {
		return nil, fmt.Errorf("nothing is sent: the backup has recent state of OTLP senders or pairs, which needs cluster version %d, and the cluster is at %d; upgrade all its nodes",
			topology.ClusterVersion4, epoch.ClusterVersion)
	}
	return files, nil
}

func (r *sampleRun) sendSenderStates(ctx context.Context, part partition.StatePart) error {
	files := slices.DeleteFunc(slices.Clone(r.stateFiles), func(file File) bool { return path.Base(file.Name) != stateFileNames[part] })
	return r.sendFiles(ctx, "restoring the state of senders", files)
}
