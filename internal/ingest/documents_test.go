package ingest

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"panedb/internal/topology"
)

// testDocuments implements Documents for all nodes of a testCluster.
type testDocuments struct {
	mutex  sync.Mutex
	values map[string][]byte
	// While isUnavailable is set, only GetDocument works.
	isUnavailable atomic.Bool
}

func (d *testDocuments) GetDocument(key string) ([]byte, <-chan struct{}) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.values[key], nil
}

func (d *testDocuments) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (bool, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, err := d.SyncDocuments(ctx); err != nil || !bytes.Equal(d.values[key], previous) {
		return false, err
	}
	d.values[key] = value
	return true, nil
}

func (d *testDocuments) SyncDocuments(context.Context) (published topology.Published, err error) {
	if d.isUnavailable.Load() {
		err = errors.New("there is no coordinator")
	}
	return published, err
}
