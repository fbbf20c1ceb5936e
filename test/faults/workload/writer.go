package workload

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"panedb/test/faults/history"
)

const (
	// tickWidth is the resolution of the schedule, in milliseconds.
	tickWidth = 100
	// maxLead is the most by which a scrape is sent before its timestamp, in milliseconds.
	maxLead = 30_000
	// The limits on requests in flight. The first keeps history roughly in time order.
	historyConcurrency = 16
	liveConcurrency    = 512
	retryDelay         = 250 * time.Millisecond
)

// schedule maps a tick to the writes that are due in it.
type schedule map[int64][]history.Write

// addScrape plans when, how often and in which variants a scrape is sent.
func (s schedule) addScrape(scrape history.Scrape, timestamp int64, random *rand.Rand) {
	addWrite := func(variant history.Variant, delay int64) {
		tick := (timestamp + delay) / tickWidth
		s[tick] = append(s[tick], history.Write{Scrapes: []history.Scrape{scrape}, Variant: variant})
	}
	var delay int64
	switch percentile := random.IntN(100); {
	case percentile < 6: // Around the close of its pane.
		delay = random.Int64N(40_000)
	case percentile < 16: // Late.
		delay = random.Int64N(600_000)
	case percentile < 20: // Around and past the lateness limit.
		delay = 600_000 + random.Int64N(90_000)
	case percentile < 21: // Ahead of the clock.
		delay = -random.Int64N(maxLead)
	case scrape.Host%2 == 0 && percentile < 90: // In a batch that mixes hosts.
		delay = 999 - timestamp%1000
		tick := (timestamp + delay) / tickWidth
		if writes := s[tick]; len(writes) > 0 && writes[len(writes)-1].Variant == history.First {
			writes[len(writes)-1].Scrapes = append(writes[len(writes)-1].Scrapes, scrape)
			return
		}
	}
	addWrite(history.First, delay)
	switch percentile := random.IntN(100); {
	case percentile < 5:
		addWrite(history.First, delay)
	case percentile < 15:
		addWrite(history.First, delay+random.Int64N(900_000))
	case percentile < 18:
		addWrite(history.Conflicting, delay)
	case percentile < 21:
		addWrite(history.Conflicting, random.Int64N(900_000))
	}
}

// runWriters sends the schedule until load ends. Each write is retried until requests ends.
func (w *Workload) runWriters(load, requests context.Context, historyLoaded chan<- struct{}) {
	var writers sync.WaitGroup
	defer writers.Wait()
	random := rand.New(rand.NewPCG(w.config.Seed, 0))
	planned, nextSlot := schedule{}, w.firstSlot
	semaphore := make(chan struct{}, historyConcurrency)
	for tick := (w.layout.Origin - maxLead) / tickWidth; load.Err() == nil; tick++ {
		for ; w.layout.Origin+int64(nextSlot)*history.SlotWidth-maxLead <= tick*tickWidth; nextSlot++ {
			for host := range history.HostCount {
				scrape := history.Scrape{Host: host, Slot: nextSlot}
				planned.addScrape(scrape, w.layout.GetTimestamp(scrape), random)
			}
		}
		if wait := time.Until(time.UnixMilli((tick + 1) * tickWidth)); wait > 0 {
			if cap(semaphore) == historyConcurrency {
				semaphore = make(chan struct{}, liveConcurrency)
				close(historyLoaded)
			}
			Sleep(load, wait)
		}
		for _, write := range planned[tick] {
			held, writerRandom := semaphore, rand.New(rand.NewPCG(random.Uint64(), 0))
			held <- struct{}{}
			writers.Go(func() {
				w.sendWrite(requests, write, writerRandom)
				<-held
			})
		}
		delete(planned, tick)
	}
}

// sendWrite retries, on random nodes and in random formats, until the reply is final. The first attempt goes to write.URL,
// if that is set. If a batch is partly refused, its scrapes are resent one by one, so that the record has an outcome for each.
func (w *Workload) sendWrite(ctx context.Context, write history.Write, random *rand.Rand) {
	for preferredURL := write.URL; ctx.Err() == nil; preferredURL = "" {
		write.URL, write.Format = cmp.Or(preferredURL, w.pickURL(random)), drawFormat(write, random)
		format := formats[write.Format]
		body := format.encode(w.listRows(write, random))
		reply := history.Reply{Write: write, SentAt: w.Recorder.GetTime()}
		w.Recorder.Record(history.Event{Write: &reply.Write})
		var header http.Header
		reply.Status, header, reply.Body = w.post(ctx, write.URL+format.path, format.contentType, bytes.NewReader(body))
		reply.Written, reply.RetryAfter = header.Get("X-Prometheus-Remote-Write-Samples-Written"), header.Get("Retry-After")
		reply.HistogramsWritten = header.Get("X-Prometheus-Remote-Write-Histograms-Written")
		w.Recorder.Record(history.Event{Reply: &reply})
		if reply.HasRefusals() && len(write.Scrapes) > 1 {
			for _, scrape := range write.Scrapes {
				w.sendWrite(ctx, history.Write{Scrapes: []history.Scrape{scrape}, Variant: write.Variant}, random)
			}
		}
		if reply.Status != 0 && reply.Status < http.StatusInternalServerError {
			return
		}
		Sleep(ctx, retryDelay)
	}
}
