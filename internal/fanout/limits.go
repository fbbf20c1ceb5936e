package fanout

import "errors"

// DefaultMaxBytes is the default of --query-max-memory.
const DefaultMaxBytes = 2 << 30

// GetTableLimit returns the size limit of one table, which coexists with the matrix made from it.
func GetTableLimit(maxBytes int64) int64 { return maxBytes / 2 }

// ErrOverLimit reports a result over its limit. ExplainLimit completes it.
var ErrOverLimit = ErrMemoryLimit.Errorf("the result exceeds its memory limit")

// ExplainLimit replaces a limit error by one that names the limit and its flag.
func ExplainLimit(err error, subject string, maxBytes int64) error {
	if !errors.Is(err, ErrMemoryLimit) {
		return err
	}
	return ErrMemoryLimit.Errorf("%s needs more memory than --query-max-memory=%d allows one read; select fewer series, "+
		"aggregate them, or use a shorter range or a longer step", subject, maxBytes)
}
