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
	// Directory is the absolute path of the node's data directory. Earlier releases omit it.
	Directory string `json:",omitempty"`
	// FormerAddress is that of another record with this Directory and with UnlistedMembers. It is only in a probeReply.
	FormerAddress string `json:",omitempty"`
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

func readRecord(path string) (memberRecord, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return memberRecord{}, nil
	} else if err != nil {
		return memberRecord{}, err
	}
	return metadata.Decode[memberRecord](data)
}

// newRecord has no Directory if the working directory is unknown, which fails writeRecord.
func (b *Bootstrapper) newRecord(unlistedMembers []string) memberRecord {
	directory, _ := filepath.Abs(b.config.Directory)
	return memberRecord{UnlistedMembers: unlistedMembers, Directory: directory}
}

func (b *Bootstrapper) writeRecord(record memberRecord) error {
	if record.Directory == "" {
		return fmt.Errorf("the absolute path of %s is unknown", b.config.Directory)
	}
	if relative, err := filepath.Rel(record.Directory, b.config.RecordDirectory); err == nil && filepath.IsLocal(relative) {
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
	saved, err := readRecord(b.getRecordPath())
	record := b.newRecord(saved.UnlistedMembers)
	if err == nil {
		err = b.writeRecord(record)
	}
	if err != nil {
		record.Error = err.Error()
	} else if len(record.UnlistedMembers) == 0 {
		record.FormerAddress = b.findFormerAddress(record.Directory)
	}
	return record
}

// findFormerAddress returns another peer address at which a node with this data directory has recorded unlisted members, or "".
// Machines can share the key directory, so that node may be of an unrelated cluster, which this one must not join.
func (b *Bootstrapper) findFormerAddress(directory string) string {
	entries, _ := os.ReadDir(b.config.RecordDirectory) // It has just been written to.
	for _, entry := range entries {
		if record, _ := readRecord(filepath.Join(b.config.RecordDirectory, entry.Name())); record.Directory == directory && len(record.UnlistedMembers) > 0 {
			address, _ := url.QueryUnescape(entry.Name()) // getRecordPath has escaped it.
			return address
		}
	}
	return ""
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
	record := b.newRecord(unlisted)
	if saved, err := readRecord(b.getRecordPath()); err != nil || saved.Directory != record.Directory || !slices.Equal(saved.UnlistedMembers, unlisted) {
		_ = b.writeRecord(record)
	}
}

// surveyRecordedMembers returns the replies of the members in the records of founders. err is nil if all have answered, and no record is missing.
func (b *Bootstrapper) surveyRecordedMembers(ctx context.Context, founders []probeReply) (replies []probeReply, err error) {
	var addresses []string
	for _, founder := range founders {
		if addresses = append(addresses, founder.Record.UnlistedMembers...); founder.Record.Error != "" {
			err = fmt.Errorf("%s cannot keep a record of its cluster beside --cluster-key-file (%s), so a first start equals the loss of all listed peers' disks; "+
				"only if this cluster is new, run `panedb init` on one node", founder.address, founder.Record.Error)
		} else if founder.Record.FormerAddress != "" {
			err = fmt.Errorf("the data directory of %s belonged to a cluster with other members, at the peer address %s; "+
				"add --join with one of those members or, only to found a new cluster, run `panedb init` on one node", founder.address, founder.Record.FormerAddress)
		}
	}
	slices.Sort(addresses)
	replies, probeError := b.probeAll(ctx, slices.Compact(addresses), "")
	if probeError != nil {
		err = fmt.Errorf("the listed peers have lost the data directories of a cluster with other members; start those or, only to found a new cluster, run `panedb init` on one node: %w", probeError)
	}
	return replies, err
}
