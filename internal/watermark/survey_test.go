package watermark

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	surveyPath    = flag.String("survey", "", "file to which TestSurvey writes one line for each history")
	surveyPattern = flag.String("survey-filter", "", "regular expression for the producer/faults/seed of the histories of TestSurvey")
)

// addDevices adds a gateway of count series, whose delays are from minDelay to maxDelay.
func (f *fleet) addDevices(template queueSender, count int, interval, minDelay, maxDelay int64, isRandom bool) *queueSender {
	s := f.addGateway(template, 1, false)
	s.interval, s.devices = interval, nil
	isAligned := f.random.IntN(3) == 0
	for range count {
		added := device{delay: minDelay, jitter: maxDelay - minDelay}
		if !isRandom {
			added.delay, added.jitter = minDelay+f.random.Int64N(added.jitter+1), 0
		}
		if !isAligned {
			added.phase = f.random.Int64N(interval/second) * second
		}
		s.devices = append(s.devices, added)
	}
	return s
}

// surveyProducers add producer 100.
var surveyProducers = map[string]func(f *fleet, s queueSender){
	"gateway": func(f *fleet, s queueSender) {
		f.addGateway(s, pickRandom(f.random, minute, 5*minute, 8*minute), f.random.IntN(2) == 0)
	},
	"small-gateway": func(f *fleet, s queueSender) {
		f.addDevices(s, 3+f.random.IntN(8), minute, 0, pickRandom(f.random, minute, 5*minute, 8*minute), f.random.IntN(2) == 0)
	},
	"short-delays": func(f *fleet, s queueSender) {
		f.addDevices(s, 2+f.random.IntN(5), pickRandom(f.random, 10*second, 15*second, 30*second, minute), pickRandom(f.random, 0, 40*second), pickRandom(f.random, minute, 90*second, 2*minute), f.random.IntN(4) == 0)
	},
	"all-late": func(f *fleet, s queueSender) {
		f.addDevices(s, pickRandom(f.random, 4, 30), minute, 2*minute, 8*minute, f.random.IntN(2) == 0)
	},
	"edge-of-window": func(f *fleet, s queueSender) {
		delay := (500 + f.random.Int64N(70)) * second
		f.addDevices(s, 1+f.random.IntN(6), pickRandom(f.random, 15*second, minute, 2*minute), delay, delay+pickRandom(f.random, 0, 5*second, 15*second), f.random.IntN(2) == 0)
	},
	"sparse": func(f *fleet, s queueSender) {
		f.addDevices(s, 2+f.random.IntN(6), pickRandom(f.random, 2*minute, 3*minute, 5*minute), 0, pickRandom(f.random, 200*second, 400*second, 500*second), f.random.IntN(2) == 0)
	},
	"late-series": func(f *fleet, s queueSender) {
		delay, added := (30+f.random.Int64N(420))*second, f.addGateway(s, 1, false)
		added.interval, added.devices = pickRandom(f.random, 15*second, 30*second, minute, 2*minute), []device{{}, {}, {delay: pickRandom(f.random, 0, delay)}, {delay: delay}}
	},
	"exporter": func(f *fleet, s queueSender) { f.addExporter(s, pickRandom(f.random, 15*second, 30*second, minute)) },
	"two-queues": func(f *fleet, s queueSender) {
		s.interval, s.order = pickRandom(f.random, 5*second, 15*second, minute), oldestFirst
		first := f.addQueueSender(s)
		s.rate, s.backoff = 100, pickRandom(f.random, second, 30*second)
		f.addQueueSender(s).next = first.next
	},
	"regular": func(f *fleet, s queueSender) {
		s.interval, s.delay = pickRandom(f.random, 5*second, 15*second, minute), pickRandom(f.random, 0, 0, 150*second, 7*minute, 9*minute)
		f.addQueueSender(s)
	},
}

func (f *fleet) pickSlowSender() queueSender {
	return queueSender{
		id: 100, order: deliveryOrder(f.random.IntN(int(deliveryOrderCount))),
		rate: pickRandom(f.random, 1.05, 2, 100), backoff: pickRandom(f.random, second, 30*second, 89*second),
	}
}

// surveyFaults whose name begins with "fast" have a sender that delivers at once.
var surveyFaults = map[string]func(f *fleet, t *testing.T){
	"fast-one": func(f *fleet, _ *testing.T) { f.injectShortFault() },
	"fast-many": func(f *fleet, _ *testing.T) {
		for range 20 {
			f.injectShortFault()
			f.run(26 * second)
		}
	},
	"short": func(f *fleet, _ *testing.T) {
		for range 1 + f.random.IntN(20) {
			f.injectShortFault()
			f.run(pickRandom(f.random, 9*second, 31*second, 56*second))
		}
	},
	"random": func(f *fleet, t *testing.T) {
		for range 1 + f.random.IntN(3) {
			f.injectRandomFault(t)
			f.run(pickRandom(f.random, 9*second, 56*second, 3*minute))
		}
	},
}

type surveyResult struct {
	isRefused bool
	// The highest ages of the watermark: at any time, from maxRecoveryTime after the last backlog, and from 30 minutes after it.
	maxAge, recoveredAge, finalAge int64
}

func runSurveyHistory(t *testing.T, producerName, faultName string, seed uint64) (result surveyResult) {
	f := newLiveFleet(2)
	f.random = rand.New(rand.NewPCG(seed, 7))
	template := queueSender{id: 100, rate: 100, backoff: second}
	if !strings.HasPrefix(faultName, "fast") {
		template = f.pickSlowSender()
	}
	surveyProducers[producerName](f, template)
	f.run(11*minute + f.random.Int64N(900)*second)
	surveyFaults[faultName](f, t)
	f.run(roundTime)
	f.runUntil(12*hour, f.hasDrained)
	f.run(maxRecoveryTime)
	result.maxAge, f.maxAge = f.maxAge, 0
	f.run(5 * minute)
	if result.recoveredAge = f.maxAge; f.maxAge > 30*second || f.machine.isCatchingUp {
		f.run(21 * minute)
		result.recoveredAge, f.maxAge = f.maxAge, 0
		f.run(10 * minute)
		result.finalAge = f.maxAge
	}
	result.isRefused, result.maxAge = len(f.refusedIDs) > 0, max(result.maxAge, result.recoveredAge, result.finalAge)
	return result
}

// TestSurvey measures rare refusals and old watermarks, for a comparison of two commits.
func TestSurvey(t *testing.T) {
	if *surveyPath == "" {
		t.Skip("-survey is not set")
	}
	file, err := os.Create(*surveyPath)
	require.NoError(t, err)
	defer file.Close()
	var group sync.WaitGroup
	pattern := regexp.MustCompile(*surveyPattern)
	for producerName := range surveyProducers {
		for faultName := range surveyFaults {
			group.Go(func() {
				for seed := range uint64(*backlogSeedCount) {
					if name := fmt.Sprintf("%s/%s/%d", producerName, faultName, seed); pattern.MatchString(name) {
						r := runSurveyHistory(t, producerName, faultName, seed)
						fmt.Fprintln(file, name, r.isRefused, r.maxAge/second, r.recoveredAge/second, r.finalAge/second)
					}
				}
			})
		}
	}
	group.Wait()
}
