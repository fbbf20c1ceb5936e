// Package documents replicates small named values, such as the rules, to every node through the catalog.
package documents

import (
	"bytes"
	"context"
	"maps"
	"strings"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/errid"
	"panedb/internal/syncutil"
)

// MaxBytes is the size limit of one document.
const MaxBytes = 16 << 20

// ErrTooLarge means that a document is over MaxBytes.
var ErrTooLarge = errid.Define("document-too-large", errid.Limit)

// Config connects a Store to the cluster. When a command succeeds, GetCatalog reflects it.
type Config struct {
	GetCatalog    func() *metadata.Catalog
	SubmitCommand func(context.Context, metadata.Command) error
	SendProposal  metadata.ProposalSender
	// Timeout bounds the retries of one change.
	Timeout time.Duration
}

// Store is a node's copy of the documents. It is safe for concurrent use.
type Store struct {
	config    Config
	documents syncutil.Variable[map[string]metadata.Document]
}

// NewStore returns a Store without documents.
func NewStore(config Config) *Store { return &Store{config: config} }

// PutDocument replicates a document to every node. An empty value deletes it. GetDocument on this
// node returns the new value at once, and on the others after the next round.
func (s *Store) PutDocument(ctx context.Context, key string, value []byte) error {
	if err := checkDocumentSize(key, value); err != nil {
		return err
	}
	return s.config.SubmitCommand(ctx, metadata.Command{PutDocument: &metadata.PutDocument{Key: key, Value: value}})
}

// ReplaceDocument is PutDocument for a value that was derived from previous. It changes nothing if the
// document no longer equals previous. A value that equals previous is not sent, but still outdates all earlier proposals.
func (s *Store) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	catalog := s.config.GetCatalog()
	if err := checkDocumentSize(key, value); err != nil || !bytes.Equal(catalog.Documents[key].Value, previous) {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, s.config.Timeout)
	defer cancel()
	put := metadata.PutDocument{Key: key, Value: value}
	isFence := bytes.Equal(previous, value)
	if isFence {
		put = metadata.PutDocument{Key: key + metadata.FenceKeySuffix}
	}
	isOutdated, err := s.config.SendProposal(ctx, metadata.Command{PutDocument: &put}, catalog.Version)
	// A fence is meant for abandoned proposals. The caller's own retry awaits an epoch, so the next fence could precede it again.
	for err == nil && isOutdated && !isFence {
		latest := s.config.GetCatalog()
		if latest.Version == catalog.Version || latest.Documents[key].Version != catalog.Documents[key].Version {
			break
		}
		catalog = latest
		isOutdated, err = s.config.SendProposal(ctx, metadata.Command{PutDocument: &put}, catalog.Version)
	}
	// An earlier copy of the same proposal also outdates it. A change of the document does not outdate a fence.
	return err == nil && (!isOutdated && !isFence || bytes.Equal(s.config.GetCatalog().Documents[key].Value, value)), err
}

func checkDocumentSize(key string, value []byte) error {
	if len(value) > MaxBytes {
		return ErrTooLarge.Errorf("document %q has %d bytes, the limit is %d", key, len(value), MaxBytes)
	}
	return nil
}

// GetDocument returns the local copy of a document (read-only, nil if absent) and a channel that
// is closed when any document changes.
func (s *Store) GetDocument(key string) (value []byte, changed <-chan struct{}) {
	documents, changed := s.documents.Watch()
	return documents[key].Value, changed
}

// ListDocuments returns the local copies (read-only) of the documents whose keys start with prefix, by the rest of their keys.
func (s *Store) ListDocuments(prefix string) map[string][]byte {
	values := map[string][]byte{}
	for key, document := range s.documents.Get() {
		if rest, hasPrefix := strings.CutPrefix(key, prefix); hasPrefix && len(document.Value) > 0 {
			values[rest] = document.Value
		}
	}
	return values
}

// InstallDocuments takes those of each newer catalog, before GetCatalog returns it.
func (s *Store) InstallDocuments(documents map[string]metadata.Document) {
	s.documents.Update(func(current map[string]metadata.Document) (map[string]metadata.Document, bool) {
		return documents, !maps.EqualFunc(current, documents, func(a, b metadata.Document) bool { return a.Version == b.Version })
	})
}
