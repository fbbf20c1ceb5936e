package source

import (
	"path/filepath"
	"sync/atomic"

	"panedb/internal/budget"
	"panedb/internal/store/mapped"
)

// Resource counts the views that use a head or a file, and frees it after the last.
type Resource struct {
	References atomic.Int32
	Free       func()
}

func (r *Resource) Retain() { r.References.Add(1) }

func (r *Resource) Release() {
	if r.References.Add(-1) == 0 {
		r.Free()
	}
}

// StoredFile is a mapped block or index segment.
type StoredFile struct {
	Resource
	File *mapped.File
	// Listed is true once a checkpoint has listed the file, which passes the duty
	// to delete it to the caller. Store.mutex guards it.
	Listed bool
}

func (f *StoredFile) SetFile(file *mapped.File) { f.File, f.Free = file, file.Close }

func (f *StoredFile) GetName() string { return filepath.Base(f.File.Path()) }

// MemoryCharge is the share of one structure in an account. The log has already accepted
// what it holds, so it cannot be refused.
type MemoryCharge struct {
	Account           *budget.Account
	Size, chargedSize int
}

// chargeStep keeps most appends from writing to the budget, which all stores share.
const chargeStep = 32 << 10

func (c *MemoryCharge) SetSize(size int) {
	c.Size = size
	if difference := size/chargeStep*chargeStep - c.chargedSize; difference != 0 {
		c.Account.Add(int64(difference))
		c.chargedSize += difference
	}
}

func (c *MemoryCharge) Release() { c.SetSize(0) }
