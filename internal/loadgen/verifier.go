package loadgen

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"panedb/internal/loadgen/checker"
	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
)

const (
	// maxClockSkew bounds, in milliseconds, the difference between the clocks of two shards.
	maxClockSkew = 2000
	// typicalVisibility, in milliseconds, separates the probably included scrapes from the others.
	typicalVisibility = 3000
	// requeryInterval limits, per requeryKey, the extra queries that strict checks of instant queries need.
	requeryInterval = 15 * time.Second
	// shardProgressDelay is roughly how old another shard's progress is when it is read.
	shardProgressDelay = 30 * time.Second
)

type sampledAnswer struct {
	class    querymix.Class
	request  queryRequest
	response queryResponse
}

// requeryKey gives answers with rows their own rate limit, since most alert answers are empty.
type requeryKey struct {
	class   querymix.Class
	hasRows bool
}

// verifier checks sampled answers on one goroutine. It holds at most one answer per class, so the
// classes take turns.
type verifier struct {
	*environment
	checker        *checker.Checker
	reserved       map[querymix.Class]*atomic.Bool
	answers        chan sampledAnswer
	lastRequery    map[requeryKey]time.Time
	recordingRules []querymix.Rule
	// recordedFrom is when the servers were first seen to have recordingRules, or 0.
	recordedFrom int64
}

func newVerifier(e *environment, recordingRules []querymix.Rule) (*verifier, error) {
	classes := append(slices.Clone(querymix.Classes), querymix.Global)
	v := &verifier{
		environment: e, checker: checker.New(e.fleet, e.config.CheckSeries, e.config.Seed+uint64(e.config.Shard.Index)),
		reserved: map[querymix.Class]*atomic.Bool{}, answers: make(chan sampledAnswer, len(classes)),
		lastRequery: map[requeryKey]time.Time{}, recordingRules: recordingRules,
	}
	for _, class := range classes {
		v.reserved[class] = &atomic.Bool{}
	}
	return v, v.checker.AddRecordingRules(recordingRules)
}

// reserveClass reports whether the caller may, and then must, call submitAnswer for class.
func (v *verifier) reserveClass(class querymix.Class) bool {
	return v.config.CheckCores > 0 && v.reserved[class].CompareAndSwap(false, true)
}

func (v *verifier) submitAnswer(answer sampledAnswer, answered bool) {
	if answered {
		v.answers <- answer
	} else {
		v.reserved[answer.class].Store(false)
	}
}

func (v *verifier) checkAll(ctx context.Context) {
	v.waitForRecordingRules(ctx)
	for {
		select {
		case answer := <-v.answers:
			if !v.checkAnswer(ctx, answer) && answer.request.step == 0 {
				v.checkOlderInstant(ctx, answer)
			}
			v.reserved[answer.class].Store(false)
		case <-ctx.Done():
			return
		}
	}
}

// checkOlderInstant repeats an instant query at older times, because recent samples leave nothing
// certain about the present: first just before those samples, then before the lateness window.
func (v *verifier) checkOlderInstant(ctx context.Context, answer sampledAnswer) {
	rows, _ := checker.DecodeRows(answer.response.body) // checkAnswer has reported a malformed body.
	key := requeryKey{answer.class, len(rows) > 0}
	if time.Since(v.lastRequery[key]) < requeryInterval {
		return
	}
	v.lastRequery[key] = time.Now()
	settling := v.config.Visibility + time.Duration(v.fleet.Interval+2*batchDeadline)*time.Millisecond
	if v.config.Shard.Count > 1 {
		settling += shardProgressDelay
	}
	for _, age := range []time.Duration{settling, settling + maxLateness*time.Millisecond} {
		instant := time.Now().Add(-age).UnixMilli() / paneWidth * paneWidth
		if instant < v.schedule.historyStart {
			return
		}
		answer.request.start, answer.request.end = instant, instant
		var err error
		if answer.response, err = v.runQuery(ctx, answer.request, time.Now(), true); err != nil {
			return
		}
		v.recorder.addChecks(map[string]int64{"check.extra_queries": 1})
		if v.checkAnswer(ctx, answer) {
			return
		}
	}
}

// checkAnswer verifies answer, then pauses to stay within CheckCores. It returns false if the
// query can be checked but uncertain scrapes affected every point.
func (v *verifier) checkAnswer(ctx context.Context, answer sampledAnswer) bool {
	start := time.Now()
	defer func() {
		sleepUntil(ctx, start.Add(time.Duration(float64(time.Since(start))/v.config.CheckCores)))
	}()
	result, err := v.compareAnswer(ctx, answer)
	prefix := "check." + string(answer.class) + "."
	switch {
	case ctx.Err() != nil:
	case errors.Is(err, checker.ErrTooLarge):
		v.recorder.addChecks(map[string]int64{prefix + "skipped_too_large": 1})
	case errors.Is(err, checker.ErrNotRecorded):
		v.recorder.addChecks(map[string]int64{prefix + "skipped_not_recorded": 1})
	case errors.Is(err, checker.ErrUnsupported):
		v.recorder.addChecks(map[string]int64{prefix + "skipped_unsupported": 1})
	case err != nil:
		v.recorder.addChecks(map[string]int64{prefix + "skipped_failed": 1})
		v.recorder.addError("check", fmt.Errorf("the checker could not evaluate %s: %w", answer.request.text, err))
	default:
		v.recorder.addChecks(map[string]int64{
			prefix + "answers": 1, prefix + "strict_points": result.StrictPoints, prefix + "strict_empty_points": result.StrictEmptyPoints,
			prefix + "recent_points_matched": result.RecentMatched, prefix + "recent_points_undecided": result.RecentUndecided,
			prefix + "recent_points_far_off": result.RecentFarOff,
		})
		if result.ReadsRecorded {
			v.recorder.addChecks(map[string]int64{prefix + "strict_recorded_points": result.StrictPoints})
		}
		if result.Mismatch != "" {
			v.recorder.addWrongAnswer(answer.request, answer.response, result.Mismatch)
		}
		return result.StrictPoints+result.StrictEmptyPoints > 0
	}
	return true
}

func (v *verifier) compareAnswer(ctx context.Context, sampled sampledAnswer) (checker.Result, error) {
	request, response := sampled.request, sampled.response
	rows, err := checker.DecodeRows(response.body)
	isScalar := errors.Is(err, checker.ErrNotSeries)
	if err != nil && !isScalar {
		return checker.Result{Mismatch: "malformed body: " + err.Error()}, nil
	}
	answer := checker.Answer{
		Text: request.text, Start: request.start, End: request.end, Step: request.step,
		Rows: rows, IsScalar: isScalar, GetVisibility: v.buildVisibility(response),
	}
	if response.hasWatermark {
		answer.End = min(answer.End, response.watermark)
		answer.RecordedFrom = v.recordedFrom // Other servers do not correct recorded points for late samples.
	}
	if request.step == 0 {
		answer.Start, answer.Step = answer.End, 1
	}
	return v.checker.Check(ctx, answer)
}

// buildVisibility returns the classification of scrapes for one response.
func (v *verifier) buildVisibility(response queryResponse) func(*fleet.Target, int64) checker.Visibility {
	shards, refusedByTarget := v.ledger.getProgressAt(response.sent.Add(-v.config.Visibility))
	sent, ended := response.sent.UnixMilli(), response.ended.UnixMilli()
	return func(target *fleet.Target, number int64) checker.Visibility {
		due, kind := v.schedule.getDelivery(target, number)
		nominal := v.fleet.NominalTime(target, number)
		shard, latestSend := shards[target.Sender%len(shards)], ended+maxClockSkew
		if v.config.Shard.owns(target.Sender) {
			shard.refused, latestSend = refusedByTarget[target.Index], ended
		}
		switch {
		case nominal < v.schedule.historyStart && v.config.ExistingData:
			return checker.ProbablyIncluded
		case nominal < int64(v.config.StartTime) && v.config.ExistingData && due > shard.settled:
			return checker.ProbablyIncluded // The earlier run may have sent it on another schedule.
		case kind == neverSent || due > latestSend:
			return checker.Excluded
		case due <= shard.settled && !shard.refused.contains(nominal):
			return checker.Included
		case due <= sent-typicalVisibility:
			return checker.ProbablyIncluded
		}
		return checker.ProbablyExcluded
	}
}
