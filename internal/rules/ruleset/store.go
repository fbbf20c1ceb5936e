package ruleset

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/topology"
)

// Cluster is the part of the coordinator that replicates documents.
type Cluster interface {
	topology.View
	// WaitPublished returns an epoch above afterNumber. It fails only when the node stops.
	WaitPublished(ctx context.Context, afterNumber uint64) (topology.Published, error)
	// SyncDocuments makes the local documents current, and returns an epoch opened after the call.
	SyncDocuments(ctx context.Context) (topology.Published, error)
	PutDocument(ctx context.Context, key string, value []byte) error
	// ReplaceDocument is PutDocument, unless the document differs from previous.
	// No earlier call takes effect after it, even if value equals previous.
	ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error)
	// GetDocument returns the same channel until any document changes, or else nil.
	GetDocument(key string) (value []byte, changed <-chan struct{})
}

// Store holds the compiled form of the cluster's rule documents. It is safe for concurrent use.
type Store struct {
	// AssignmentSeed spreads equal rule sets of several tenants over the nodes. Set it before the first call.
	AssignmentSeed uint64

	documents Cluster
	logger    *slog.Logger

	installed atomic.Pointer[Installed]
	// installMutex serializes the changes of installed.
	installMutex sync.Mutex
	// verified saves the lookups of each document, which the loops of every tenant repeat at each epoch.
	verified atomic.Pointer[verifiedInstall]

	assignmentMutex sync.Mutex
	assignment      *Assignment
	assignedVersion documentsVersion
}

// documentsVersion identifies one state of all documents, unless it is nil.
type documentsVersion <-chan struct{}

func (v documentsVersion) equal(other documentsVersion) bool { return v != nil && v == other }

// verifiedInstall is an Installed that is current for as long as the documents have version.
type verifiedInstall struct {
	*Installed
	version documentsVersion
}

// getDocumentsVersion must precede the reads of the documents that it stands for.
func (s *Store) getDocumentsVersion() documentsVersion {
	_, changed := s.documents.GetDocument(topology.DeltaMarkersDocument)
	return changed
}

// NewStore returns a Store that compiles the documents when they are first read.
func NewStore(documents Cluster, logger *slog.Logger) *Store {
	store := &Store{documents: documents, logger: logger}
	store.installed.Store(&Installed{Set: &Set{}})
	return store
}

// Installed is the decoded form of one version of the document, the StartDocument and the deletions.
type Installed struct {
	encoded, encodedStart, EncodedDeletions []byte
	deltas                                  topology.DeltaIndex
	Set                                     *Set
}

func (s *Store) getDocuments() (documents Installed) {
	documents.encoded, _ = s.documents.GetDocument(DocumentKey)
	documents.encodedStart, _ = s.documents.GetDocument(StartDocumentKey)
	documents.EncodedDeletions, _ = s.documents.GetDocument(DeletionsDocumentKey)
	documents.deltas = topology.ReadDeltaIndex(s.documents)
	return documents
}

// hasDocuments takes constant time for slices with the same address.
func (i *Installed) hasDocuments(other Installed) bool {
	return i.hasRuleDocuments(other) && bytes.Equal(i.deltas.Names, other.deltas.Names)
}

// hasRuleDocuments ignores the names of deltas, which any sender can add to.
func (i *Installed) hasRuleDocuments(other Installed) bool {
	return bytes.Equal(i.encoded, other.encoded) && bytes.Equal(i.encodedStart, other.encodedStart) &&
		bytes.Equal(i.EncodedDeletions, other.EncodedDeletions) && i.deltas.HasMarkers == other.deltas.HasMarkers
}

// GetRuleSet returns the cluster's rule set, as far as this node knows it.
func (s *Store) GetRuleSet() *Set { return s.GetInstalledRuleSet().Set }

func (s *Store) GetInstalledRuleSet() *Installed {
	version, verified := s.getDocumentsVersion(), s.verified.Load()
	if verified == nil || !version.equal(verified.version) {
		verified = &verifiedInstall{s.installDocuments(), version}
		s.verified.Store(verified)
	}
	return verified.Installed
}

// installDocuments compiles the rule set unless its documents are those of the installed one.
func (s *Store) installDocuments() *Installed {
	if installed := s.installed.Load(); installed.hasDocuments(s.getDocuments()) {
		return installed
	}
	s.installMutex.Lock()
	defer s.installMutex.Unlock()
	previous, documents := s.installed.Load(), s.getDocuments()
	if previous.hasDocuments(documents) {
		return previous
	}
	if previous.hasRuleDocuments(documents) && !previous.Set.readsNewDeltas(previous.deltas.Names, documents.deltas.Names) {
		documents.Set = previous.Set
		s.installed.Store(&documents)
		return &documents
	}
	decoded, err := decodeDocument(documents.encoded)
	var set *Set
	if err = cmp.Or(err, decoded.applyStart(documents.encodedStart)); err == nil {
		set, err = NewSet(decoded)
	}
	if err == nil {
		err = set.applyDeletions(documents.EncodedDeletions)
	}
	if err == nil {
		set.addDeltaRisks(documents.deltas)
	}
	if err != nil {
		s.logger.Error("This node cannot read the cluster's rule set, and keeps the previous one", "err", err)
		set = previous.Set
	} else {
		set.Generation, set.assignmentSeed = previous.Set.Generation+1, s.AssignmentSeed
		if set.InstalledAt = previous.Set.InstalledAt; !bytes.Equal(previous.encoded, documents.encoded) {
			set.InstalledAt = time.Now()
		}
	}
	documents.Set = set
	s.installed.Store(&documents)
	return &documents
}

// CountPrecedingNodes returns the number of live nodes with a lower ID than this one.
func (s *Store) CountPrecedingNodes() (count uint) {
	for id, node := range s.documents.Map().Nodes {
		if node.Alive && id < s.documents.LocalNode() {
			count++
		}
	}
	return count
}
