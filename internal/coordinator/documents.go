package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"maps"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/errid"
)

// MaxDocumentBytes is the size limit of one document.
const MaxDocumentBytes = 16 << 20

// ErrDocumentTooLarge means that a document is over MaxDocumentBytes.
var ErrDocumentTooLarge = errid.Define("document-too-large", errid.Limit)

// PutDocument replicates a document to every node. An empty value deletes it. GetDocument on this
// node returns the new value at once, and on the others after the next round.
func (s *Service) PutDocument(ctx context.Context, key string, value []byte) error {
	if err := checkDocumentSize(key, value); err != nil {
		return err
	}
	return s.submitCommand(ctx, metadata.Command{PutDocument: &metadata.PutDocument{Key: key, Value: value}})
}

// ReplaceDocument is PutDocument for a value that was derived from previous. It changes nothing if the
// document no longer equals previous. A value that equals previous is not sent, but still outdates all earlier proposals.
func (s *Service) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	catalog := s.getCatalog()
	if err := checkDocumentSize(key, value); err != nil || !bytes.Equal(catalog.Documents[key].Value, previous) {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	put := metadata.PutDocument{Key: key, Value: value}
	isFence := bytes.Equal(previous, value)
	if isFence {
		put = metadata.PutDocument{Key: key + metadata.FenceKeySuffix}
	}
	isOutdated, err := s.sendProposal(ctx, metadata.Command{PutDocument: &put}, catalog.Version)
	// A fence is meant for abandoned proposals. The caller's own retry awaits an epoch, so the next fence could precede it again.
	for err == nil && isOutdated && !isFence {
		latest := s.getCatalog()
		if latest.Version == catalog.Version || latest.Documents[key].Version != catalog.Documents[key].Version {
			break
		}
		catalog = latest
		isOutdated, err = s.sendProposal(ctx, metadata.Command{PutDocument: &put}, catalog.Version)
	}
	// An earlier copy of the same proposal also outdates it. A change of the document does not outdate a fence.
	return err == nil && (!isOutdated && !isFence || bytes.Equal(s.getCatalog().Documents[key].Value, value)), err
}

func checkDocumentSize(key string, value []byte) error {
	if len(value) > MaxDocumentBytes {
		return ErrDocumentTooLarge.Errorf("document %q has %d bytes, the limit is %d", key, len(value), MaxDocumentBytes)
	}
	return nil
}

// GetDocument returns the local copy of a document (read-only, nil if absent) and a channel that
// is closed when any document changes.
func (s *Service) GetDocument(key string) (value []byte, changed <-chan struct{}) {
	documents, changed := s.documents.watch()
	return documents[key].Value, changed
}

// SyncDocuments returns once GetDocument reflects every PutDocument that had succeeded, on any node,
// before the call. Its result is an epoch that was opened after the call.
func (s *Service) SyncDocuments(ctx context.Context) (Published, error) {
	published, err := s.WaitEpoch(ctx, 0)
	if err != nil {
		return published, err
	}
	return published, s.waitDocuments(ctx, published.Number)
}

// waitDocuments waits until the local documents are at least those at the opening of an epoch. The
// epoch alone does not imply that: a directive may only announce a catalog, which is then pulled.
func (s *Service) waitDocuments(ctx context.Context, epochNumber uint64) error {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	_, err := s.announcedEpoch.waitUntil(ctx, func(number uint64) bool { return number >= epochNumber })
	if version := s.announcedVersion.get(); err == nil {
		_, err = s.view.waitUntil(ctx, func(current view) bool { return current.catalog.Version >= version })
	}
	if err != nil {
		return cmp.Or(s.checkMember(), ErrNotReady.Errorf("node %d has not received the rules and the cluster map of epoch %d: %w", s.identity.Node, epochNumber, err))
	}
	s.hasCurrentDocuments.Store(true)
	return nil
}

func (s *Service) installDocuments(documents map[string]metadata.Document) {
	s.documents.update(func(current map[string]metadata.Document) (map[string]metadata.Document, bool) {
		return documents, !maps.EqualFunc(current, documents, func(a, b metadata.Document) bool { return a.Version == b.Version })
	})
}
