package watermark

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// holdCheck has what checkHoldEnds needs. Its times are values of the true clock.
type holdCheck struct {
	// renewedAt is the last fault or slow write, or the last saved write that one may have delayed.
	renewedAt int64
	// admittedAt is the last saved write that was outside the lateness window by the clock.
	admittedAt int64
	// lowestAge is the age of the watermark at gainedAt, or its highest in the maxHoldTimeout after that.
	lowestAge, gainedAt int64
}

func (f *fleet) getLastFaultClock() int64 { return startClock + f.machine.delayedAt }

func (f *fleet) recordSavedWrite(write Write) {
	if write.Timestamp <= f.getLastFaultClock()+maxHoldTimeout {
		f.holdCheck.renewedAt = f.clock
	}
	if f.clock-write.Timestamp > lateness-overdueAfter {
		f.holdCheck.admittedAt = f.clock
	}
}

// checkHoldEnds runs in every round of every simulation. Once the samples that a fault has delayed have stopped arriving, an old
// watermark must end within 20 minutes, unless it admits samples that would be too late, and then within 90 minutes of its last gain.
func (f *fleet) checkHoldEnds() {
	c := &f.holdCheck
	if c.renewedAt = max(c.renewedAt, f.getLastFaultClock()); f.machine.State().LiveWatermark == 0 {
		c.renewedAt = f.clock
	}
	if c.renewedAt == f.clock || f.getAge() < c.lowestAge-minGain {
		c.lowestAge, c.gainedAt = f.getAge(), f.clock
	} else if f.clock-c.gainedAt < maxHoldTimeout {
		c.lowestAge = max(c.lowestAge, f.getAge())
	}
	isHeld := f.getAge() > 30*second && slices.Contains([]Wait{WaitSenders, WaitBacklog, WaitSlowProducers}, f.machine.GetWait())
	if isHeld && (f.clock-max(c.renewedAt, c.admittedAt) > 20*minute || f.clock-c.gainedAt > hour+30*minute) {
		panic(fmt.Sprintf("at %d s the watermark is %d s old without a gain: %+v", f.getNow()/second, f.getAge()/second, *c))
	}
}

// Six series have an interval of 5 minutes, and random delays of up to 500 s.
func TestOneShortFaultDoesNotAgeTheWatermarkBesideASparseGateway(t *testing.T) {
	t.Parallel()
	var maxAge int64
	for seed := range uint64(3) {
		f := newLiveFleet(4)
		f.random = rand.New(rand.NewPCG(seed, 5))
		s := f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 1, false)
		s.interval, s.devices = 5*minute, slices.Repeat([]device{{jitter: 500 * second}}, 6)
		f.run(40*minute + int64(seed)*37*second)
		f.stopCluster(2 * second)
		f.run(15 * minute)
		maxAge = max(maxAge, f.maxAge)
	}
	require.LessOrEqual(t, maxAge, 30*second)
}

// The series overtake each other by under 20 s. Their timestamps always have gaps, which those writes must not keep open.
func TestShortFaultDoesNotHoldTheWatermarkForSeriesThatOvertakeEachOther(t *testing.T) {
	t.Parallel()
	for _, devices := range [][]device{
		{{41 * second, 80_196, 0}, {23 * second, 56_556, 0}, {20 * second, 91_336, 0}, {second, 102_590, 0}, {17 * second, 103_535, 0}},
		{{0, 17_774, 0}, {36 * second, 47_061, 0}, {47 * second, 57_243, 0}, {29 * second, 28_740, 0}},
	} {
		f := newLiveFleet(2)
		f.addGateway(queueSender{id: 100, rate: 100, backoff: second}, 1, false).devices = devices
		f.run(20 * minute)
		f.stopCluster(2 * second)
		f.run(30 * minute)
		require.Empty(t, f.refusedIDs)
		require.LessOrEqual(t, f.maxAge, 30*second)
	}
}

func runRecurringFaultsBesideASmallGateway(seed uint64) *fleet {
	f := newLiveFleet(2)
	f.random = rand.New(rand.NewPCG(seed, 9))
	f.addDevices(queueSender{id: 100, rate: 100, backoff: second}, 5, minute, 0, 5*minute, true)
	f.run(5*minute + int64(seed)*second)
	for range 20 {
		f.injectShortFault()
		f.run(26 * second)
	}
	return f
}

// Their usual delay is unknown or too low when the faults begin, but the usual age of their writes is known.
func TestRecurringFaultsDoNotHoldTheWatermarkForSmallGateways(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		runRecurringFaultsBesideASmallGateway(seed).requireDelivery(t, 154*second)
	}
}

// Each of the listed histories has kept the watermark old for good, since the variation of a lag looked like a gain.
func TestHoldOfAnIrregularProducerEnds(t *testing.T) {
	t.Parallel()
	for producerName, seeds := range map[string][]uint64{"all-late": {124, 125, 144, 158}, "small-gateway": {14, 62, 88, 250}, "sparse": {28, 48, 53}} {
		for seed := range uint64(*backlogSeedCount / 10) {
			seeds = append(seeds, seed)
		}
		for _, seed := range seeds {
			result := runSurveyHistory(t, producerName, "fast-one", seed)
			require.False(t, result.isRefused, "%s, seed %d", producerName, seed)
			require.LessOrEqual(t, result.finalAge, 30*second, "%s, seed %d", producerName, seed)
		}
	}
}

// Its writes are outside the lateness window, and their ages vary by up to two minutes. It never gains.
func TestVariationOfAConstantLagIsNoGain(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		f := newLiveFleet(2)
		f.random = rand.New(rand.NewPCG(seed, 8))
		f.addDevices(queueSender{id: 100, rate: 1, backoff: second}, 4, minute, 0, 2*minute, true)
		f.run(11 * minute)
		f.stopCluster(12 * minute)
		f.run(8 * hour)
		f.maxAge = 0
		f.run(hour)
		require.LessOrEqual(t, f.maxAge, 30*second, "seed %d", seed)
	}
}

// Its timestamps always have gaps. Its queue sends in order, and needs 4 hours to catch up.
func TestWatermarkFollowsTheSlowCatchUpOfAnExporter(t *testing.T) {
	t.Parallel()
	f := newLiveFleet(2)
	f.addExporter(queueSender{id: 100, rate: 1.05, backoff: 30 * second}, 15*second)
	f.run(11 * minute)
	f.stopCluster(12 * minute)
	f.requireDelivery(t, maxRecoveryTime)
	require.Less(t, slices.Max(f.closeDelays), 25*minute)
}

// During an upgrade, nodes restart from checkpoints that lack the state of later cluster versions. This test repeats the others so.
// It skips those that need that state. All but the last of needsVersion8 only limit the age of the watermark.
func TestSimulationsPassWithCheckpointsOfEarlierClusterVersions(t *testing.T) {
	t.Parallel()
	needsVersion8 := []string{
		t.Name(), "TestOneShortFaultDoesNotAgeTheWatermarkBesideASparseGateway", "TestRecurringFaultsDoNotHoldTheWatermarkForSmallGateways",
		"TestRecurringFaultsCanHoldTheWatermarkForASmallGatewayWithRandomDelays", "TestOldestSamplesOfASparseGatewayAreAcceptedAfterALongOutage",
	}
	needsVersion7 := append([]string{
		"TestFaultsDoNotRenewTheGapAfterOneLateScrape", "TestLateScrapesInAForgottenRangeDoNotRenewAGap", "TestManyLateScrapesProlongARecovery",
		"TestWatermarkRecoversFromALongOutageWithinTwoTimeouts", "TestWatermarkRecoversFromEachOfAnHourOfFaults",
		"TestGatewayThatBeginsDuringShortFaultsDoesNotHoldTheWatermark", "TestFaultsAsFrequentAsItsScrapesDoNotHoldTheWatermarkForAnExporter",
		"TestReorderedBurstDoesNotCoverTheLateScrapesAfterIt", "TestShortFaultsDoNotHoldTheWatermarkForProducersThatHaveLeft",
		"TestShortFaultsDoNotHoldTheWatermarkForSendersThatHaveDelivered",
	}, needsVersion8...)
	for version, skipped := range map[string][]string{"6": needsVersion7, "7": needsVersion8} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), os.Args[0], "-checkpoint-version", version, "-seeds", "50",
				"-test.run", "Fault|Outage|Backlog|Gateway|Restart|Contract|Hold", "-test.skip", "^("+strings.Join(skipped, "|")+")$")
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
		})
	}
}

// Each scrape leaves the lateness window before the next one arrives.
func TestIntervalOfAProducerNearTheEndOfTheWindowIsLearned(t *testing.T) {
	t.Parallel()
	for interval, delay := range map[int64]int64{2 * minute: 555 * second, 5 * minute: 7 * minute} {
		f := newLiveFleet(2)
		f.addQueueSender(queueSender{id: 100, interval: interval, delay: delay, rate: 100, backoff: 89 * second})
		f.run(20 * minute)
		f.stopCluster(6 * minute)
		f.requireDelivery(t, maxRecoveryTime)
	}
}

// Each of these gateways has too few writes to show its usual delay.
func TestOldestSamplesOfASparseGatewayAreAcceptedAfterALongOutage(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{165, 365, 612, 870} {
		require.False(t, runSurveyHistory(t, "sparse", "random", seed).isRefused, "seed %d", seed)
	}
}

// The gateway's position is that of its oldest gap, which times out at a barrier, long after its newest scrape has moved on.
func TestBacklogDoesNotEndWhenTheOldestGapOfACatchUpTimesOut(t *testing.T) {
	t.Parallel()
	require.False(t, runSurveyHistory(t, "all-late", "random", 498).isRefused)
}
