package budget

import "sync/atomic"

// Account is the memory of one consumer.
type Account struct {
	budget *Budget
	name   string
	class  Class
	evict  func(bytes int64)

	usedBytes, refusalCount atomic.Int64
}

// GetUsedBytes returns the bytes that the Account holds.
func (a *Account) GetUsedBytes() int64 { return a.usedBytes.Load() }

// GetFreeBytes returns the bytes that Reserve would grant.
func (a *Account) GetFreeBytes() int64 { return a.budget.GetFreeBytes(a.class) }

// Reserve takes bytes for long-lived data, or fails with ErrExhausted. The memory
// of one request belongs in a Reservation instead.
func (a *Account) Reserve(bytes int64) error { return a.reserve(bytes, 0) }

// reserve takes bytes if minFreeBytes remain afterwards.
func (a *Account) reserve(bytes, minFreeBytes int64) error {
	// The first test keeps a hopeless request from failing concurrent ones.
	if a.GetFreeBytes()-minFreeBytes >= bytes || bytes <= 0 {
		a.count(bytes)
		if a.GetFreeBytes() >= minFreeBytes || bytes <= 0 {
			a.budget.checkLimit()
			return nil
		}
		a.count(-bytes)
	}
	a.refusalCount.Add(1)
	return ErrExhausted.Errorf("%d more bytes for %s do not fit: %d of the node's budget of %d are free; retry later, or raise --memory-limit",
		bytes, a.name, max(a.GetFreeBytes(), 0), a.budget.limit)
}

// Add counts bytes that cannot be refused, such as those of a committed log entry.
// bytes may be negative.
func (a *Account) Add(bytes int64) {
	a.count(bytes)
	a.budget.checkLimit()
}

// Set is Add for a consumer that knows its total, rather than its changes.
func (a *Account) Set(bytes int64) {
	a.getClassTotal().Add(bytes - a.usedBytes.Swap(bytes))
	a.budget.checkLimit()
}

// Release returns bytes of Reserve or Add.
func (a *Account) Release(bytes int64) { a.count(-bytes) }

func (a *Account) count(bytes int64) {
	a.usedBytes.Add(bytes)
	a.getClassTotal().Add(bytes)
}

func (a *Account) getClassTotal() *atomic.Int64 {
	if a.class == classCache {
		return &a.budget.cachedBytes
	}
	return &a.budget.requiredBytes
}

// Reservation is the memory of one request.
type Reservation struct {
	account *Account
	bytes   atomic.Int64
}

// NewReservation returns an empty Reservation. The caller must Close it.
func (a *Account) NewReservation() *Reservation { return &Reservation{account: a} }

// NewUnlimitedReservation returns a Reservation of no node's Budget, which need not be closed.
func NewUnlimitedReservation() *Reservation {
	return New(unlimitedBytes).NewAccount("", ClassWrite).NewReservation()
}

// guaranteedBytes is about the memory of a connection. It is never refused, so that
// a node without free memory still reports its status.
const guaranteedBytes = 64 << 10

// Grow adds bytes, or fails with ErrExhausted if the Reservation would then hold
// more than it leaves free.
func (r *Reservation) Grow(bytes int64) error { return r.grow(bytes, r.account.budget.HeapGuard) }

// GrowWithoutWaiting is Grow for a caller that must not wait for a garbage collection. It ignores the HeapGuard.
func (r *Reservation) GrowWithoutWaiting(bytes int64) error { return r.grow(bytes, nil) }

func (r *Reservation) grow(bytes int64, guard *HeapGuard) error {
	b, totalBytes := r.account.budget, r.bytes.Load()+bytes
	switch {
	case bytes <= 0 || totalBytes <= min(guaranteedBytes, b.limit/1024):
		r.account.Add(bytes)
	case r.account.class == ClassRead && b.MaxQueryBytes > 0 && b.queryBytes.Load()+bytes > b.MaxQueryBytes:
		r.account.refusalCount.Add(1)
		return ErrExhausted.Errorf("%d more bytes for %s do not fit: running queries hold %d of %d; retry later, or raise --rebuild-memory",
			bytes, r.account.name, b.queryBytes.Load(), b.MaxQueryBytes)
	case r.account.class == ClassRead && !guard.allowsGrowth(bytes):
		r.account.refusalCount.Add(1)
		return ErrExhausted.Errorf("%d more bytes for %s do not fit: with its garbage, the node uses over %d; retry later, or raise --memory-limit",
			bytes, r.account.name, guard.MaxBytes)
	default:
		if err := r.account.reserve(bytes, totalBytes); err != nil {
			return err
		}
	}
	r.bytes.Add(bytes)
	r.countQueryBytes(bytes)
	return nil
}

// Shrink returns bytes of Grow.
func (r *Reservation) Shrink(bytes int64) {
	r.bytes.Add(-bytes)
	r.release(bytes)
}

// GetBytes returns the size of the Reservation.
func (r *Reservation) GetBytes() int64 { return r.bytes.Load() }

// Close returns all bytes. It may be called again.
func (r *Reservation) Close() { r.release(r.bytes.Swap(0)) }

func (r *Reservation) release(bytes int64) {
	r.account.Release(bytes)
	r.countQueryBytes(-bytes)
}

func (r *Reservation) countQueryBytes(bytes int64) {
	if r.account.class == ClassRead {
		r.account.budget.queryBytes.Add(bytes)
	}
}
