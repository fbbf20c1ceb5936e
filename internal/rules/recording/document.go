package recording

import (
	"bytes"
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"

	"panedb/internal/rules/ruleeval"
	"panedb/internal/topology"
)

// document is a replicated JSON document. An absent one is the zero T. It is safe for concurrent use.
type document[T any] struct {
	cluster ruleeval.Cluster
	key     string
	cached  atomic.Pointer[documentVersion[T]]
	// updateMutex serializes updateValue, since all but one of concurrent replacements fail.
	updateMutex sync.Mutex
}

type documentVersion[T any] struct {
	encoded []byte
	value   T
}

// getValue returns the local copy, which must not be modified.
func (d *document[T]) getValue() *T {
	encoded, _ := d.cluster.GetDocument(d.key)
	current := d.cached.Load()
	if current == nil || !bytes.Equal(current.encoded, encoded) {
		current = &documentVersion[T]{encoded: encoded}
		_ = json.Unmarshal(encoded, &current.value) // Only updateValue writes it.
		d.cached.Store(current)
	}
	return &current.value
}

// syncValue returns the current document, and an epoch that was opened after its commit.
func (d *document[T]) syncValue(ctx context.Context) (*T, topology.Published, error) {
	for {
		value := d.getValue()
		if published, err := d.cluster.SyncDocuments(ctx); err != nil || d.getValue() == value {
			return value, published, err
		}
	}
}

// updateValue commits the result of change, which it repeats after a concurrent update.
func (d *document[T]) updateValue(ctx context.Context, change func(*T) error) error {
	d.updateMutex.Lock()
	defer d.updateMutex.Unlock()
	for {
		var value T
		previous, _ := d.cluster.GetDocument(d.key)
		_ = json.Unmarshal(previous, &value) // It stays zero if there is no document.
		if err := change(&value); err != nil {
			return err
		}
		encoded, err := json.Marshal(value)
		if err != nil || bytes.Equal(encoded, previous) {
			return err
		}
		if isReplaced, err := d.cluster.ReplaceDocument(ctx, d.key, previous, encoded); err != nil || isReplaced {
			return err
		} else if _, err := d.cluster.SyncDocuments(ctx); err != nil {
			return err
		}
	}
}
