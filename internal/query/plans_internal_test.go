package query

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/semaphore"

	"panedb/internal/budget"
	"panedb/internal/compiler"
)

func TestConcurrentLargeParsesWaitInsteadOfFailing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		text := fmt.Sprintf("load{instance=%q}", strings.Repeat("a", 100_000))
		memory := budget.New(8 * parseMemoryFactor * compiler.MeasureText(text).EstimateBytes())
		engine := &Engine{config: Config{Budget: memory, Limits: Limits{}.withDefaults()}, memory: memory.NewAccount("queries", budget.ClassRead)}
		engine.parserBytes = semaphore.NewWeighted(memory.GetLimit() / parserShareDivisor)
		var panels sync.WaitGroup
		for range 12 {
			panels.Go(func() {
				assert.NoError(t, engine.guardParser(engine.config.Limits, text, func(compiler.TextSize) error {
					time.Sleep(300 * time.Millisecond)
					return nil
				}))
			})
		}
		panels.Wait()
	})
}
