package operator

import (
	"sync/atomic"

	"panedb/internal/compiler"
	"panedb/internal/operator/local"
)

// expression is a compiled summary, and what its calls have learned.
type expression struct {
	*local.Expression
	// readsHistograms says that the last shard had some. The next then skips the scan for floats.
	readsHistograms atomic.Bool
	lastBases       atomic.Pointer[sharedBases]
}

// getExpression compiles a summary, or finds it in the cache.
func (e *Evaluator) getExpression(summary compiler.Summary) (*expression, error) {
	fingerprint := summary.Fingerprint()
	if cached, found := e.expressions.Get(fingerprint); found && cached.Summary.Equal(summary) {
		return cached, nil
	}
	compiled, err := local.CompileExpression(summary, e.config.PartitionLabel, e.config.LookbackDelta)
	if err != nil {
		return nil, err
	}
	const bytesPerExpression, bytesPerCharacter = 2048, 32
	result := &expression{Expression: compiled}
	e.expressions.Put(fingerprint, result, int64(bytesPerExpression+bytesPerCharacter*summary.MeasureTextBytes()))
	return result, nil
}
