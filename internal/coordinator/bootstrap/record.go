package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/disk"
)

// Initial peers that have all lost their data directories have the flags of a first start. Only a file elsewhere can
// show that their cluster has other members. So each keeps a member record in Config.RecordDirectory, and they found a
// cluster by themselves only if all can write theirs, and every member in those has lost its directory too.

// memberRecord is the content of that file, in the envelope of metadata.Encode.
type memberRecord struct {
	// UnlistedMembers holds the peer addresses of the members that are not in Config.InitialPeers.
	UnlistedMembers []string `json:",omitempty"`
	// Error is why the node has no record. It is only in a probeReply.
	Error string `json:",omitempty"`
}

func (b *Bootstrapper) needsRecord() bool {
	return b.config.RecordDirectory != "" && len(b.sortedPeers) > 0 && !b.IsStandalone()
}

// getRecordPath is specific to the node, since several can share one key file.
func (b *Bootstrapper) getRecordPath() string {
	return filepath.Join(b.config.RecordDirectory, url.QueryEscape(b.config.Registration.PeerAddress))
}

func (b *Bootstrapper) readRecord() (memberRecord, error) {
	data, err := os.ReadFile(b.getRecordPath())
	if errors.Is(err, fs.ErrNotExist) {
		return memberRecord{}, nil
	} else if err != nil {
		return memberRecord{}, err
	}
	return metadata.Decode[memberRecord](data)
}

func (b *Bootstrapper) writeRecord(record memberRecord) error {
	dataDirectory, err := filepath.Abs(b.config.Directory)
	if err != nil {
		return err
	}
	if relative, err := filepath.Rel(dataDirectory, b.config.RecordDirectory); err == nil && filepath.IsLocal(relative) {
		return fmt.Errorf("%s is in the data directory", b.config.RecordDirectory)
	}
	if err := disk.CreateDirectory(b.config.RecordDirectory); err != nil {
		return err
	}
	return disk.ReplaceFile(b.getRecordPath(), metadata.Encode(record), disk.PrivateFileMode)
}

// openRecord returns the record of a node without an ID. It writes that again, which shows whether a member could have.
func (b *Bootstrapper) openRecord() memberRecord {
	if !b.needsRecord() {
		return memberRecord{}
	}
	record, err := b.readRecord()
	if err == nil {
		err = b.writeRecord(record)
	}
	if err != nil {
		record.Error = err.Error()
	}
	return record
}

// RecordMembers updates the member record. It ignores a failure, since a read-only directory is valid; openRecord reports that.
func (b *Bootstrapper) RecordMembers(catalog *metadata.Catalog) {
	if !b.needsRecord() {
		return
	}
	var unlisted []string
	for _, member := range listOtherMembers(catalog, b.getIdentity().Node) {
		if _, isListed := slices.BinarySearch(b.sortedPeers, member.PeerAddress); !isListed {
			unlisted = append(unlisted, member.PeerAddress)
		}
	}
	if saved, err := b.readRecord(); err != nil || !slices.Equal(saved.UnlistedMembers, unlisted) {
		_ = b.writeRecord(memberRecord{UnlistedMembers: unlisted})
	}
}

// surveyRecordedMembers returns the replies of the members in the records of founders. err is nil if all have answered, and no record is missing.
func (b *Bootstrapper) surveyRecordedMembers(ctx context.Context, founders []probeReply) (replies []probeReply, err error) {
	var addresses []string
	for _, founder := range founders {
		if addresses = append(addresses, founder.Record.UnlistedMembers...); founder.Record.Error != "" {
			err = fmt.Errorf("%s cannot keep a record of its cluster beside --cluster-key-file (%s), so a first start equals the loss of all listed peers' disks; "+
				"only if this cluster is new, run `panedb init` on one node", founder.address, founder.Record.Error)
		}
	}
	slices.Sort(addresses)
	replies, probeError := b.probeAll(ctx, slices.Compact(addresses), "")
	if probeError != nil {
		err = fmt.Errorf("the listed peers have lost the data directories of a cluster with other members; start those or, only to found a new cluster, run `panedb init` on one node: %w", probeError)
	}
	return replies, err
}
