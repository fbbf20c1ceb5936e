package watermark

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newRestoredFleet returns a fleet without senders that has restored a backup of age.
func newRestoredFleet(age int64) *fleet {
	f := newFleet()
	f.historyEnd = startClock - age
	f.restore = Restore{Watermark: f.historyEnd, ResumeTime: f.historyEnd}
	return f
}

func TestSendersOfARestoredBackupHaveTheTimeToReturn(t *testing.T) {
	t.Parallel()
	for _, age := range []int64{2 * minute, 9 * minute, 30 * minute, 5 * hour} {
		for _, pause := range []int64{0, 25 * second, hour} {
			for _, hasRestart := range []bool{false, true} {
				f := newRestoredFleet(age)
				f.run(pause)
				f.addSenders(20, sender{interval: 20 * second, next: f.clock, speed: 50})
				if f.run(30 * second); hasRestart {
					f.stopCluster(5 * minute)
				}
				f.run(60 * second)
				f.addSenders(3, sender{interval: 20 * second, next: f.historyEnd, speed: 50})
				f.run(15 * minute)
				require.Empty(t, f.refusedIDs, "age %d, pause %d, restart %t", age, pause, hasRestart)
				require.LessOrEqual(t, f.getAge(), 30*second)
			}
		}
	}
}

func TestRestoredSendersThatNeverReturnAreAwaitedOnce(t *testing.T) {
	t.Parallel()
	f := newRestoredFleet(hour)
	f.run(minute)
	f.addSenders(3, sender{interval: 15 * second, next: f.clock, speed: 50})
	f.run(silenceTimeout)
	require.Equal(t, WaitRestoredSenders, f.machine.GetWait())
	fault, _ := f.machine.GetFault(f.getNow())
	require.Equal(t, f.restore.Watermark, fault.OutageStart)
	require.InDelta(t, silenceTimeout, fault.OutageAge, float64(15*second))
	f.run(40 * second)
	f.resetStatistics()
	f.stopCluster(second)
	f.run(minute)
	require.LessOrEqual(t, f.maxAge, 30*second)
}

func TestImportAfterARestoreMovesItsLimit(t *testing.T) {
	t.Parallel()
	f := newRestoredFleet(hour)
	f.run(minute)
	f.historyEnd = startClock - 20*minute + second
	f.run(minute)
	require.Equal(t, startClock-20*minute+paneWidth, f.getWatermark())
}

func TestResumptionIsThatOfTheSenderThatHoldsTheWatermark(t *testing.T) {
	t.Parallel()
	f := newFleet()
	slow := f.addSenders(1, sender{interval: 15 * second, next: startClock - hour, end: startClock - 40*minute, speed: 100})[0]
	f.addSenders(1, sender{interval: 15 * second, next: startClock - hour, speed: 1000})
	f.run(30 * second)
	var all Resumption
	for index := range f.trackers {
		all.Merge(f.trackers[index].GetResumption(lateness, f.getNow()))
	}
	require.Equal(t, Resumption{ResumeTime: slow.next - slow.interval, Producers: []uint64{0, 1}, ProducerCount: 2}, all)
	require.Equal(t, f.getWatermark(), Restore{ResumeTime: all.ResumeTime}.GetLimit(f.machine.config, 0))
}

// newSuccessorFleet returns a fleet without samples whose backup target has a backup of age.
func newSuccessorFleet(age int64) *fleet {
	f := newFleet()
	f.restore = Restore{Watermark: startClock - age, ResumeTime: startClock - age, IsPresumed: true}
	return f
}

func TestUnrestoredBackupGivesANewClusterNoWatermark(t *testing.T) {
	t.Parallel()
	for _, age := range []int64{2 * minute, hour, 120 * hour} {
		f := newSuccessorFleet(age)
		f.run(minute)
		firstSampleTime := f.clock
		f.addSenders(3, sender{interval: 15 * second, next: f.clock, speed: 50})
		for f.getWatermark() == 0 && f.clock < firstSampleTime+3*minute {
			f.run(second)
		}
		require.GreaterOrEqual(t, f.getWatermark(), firstSampleTime-paneWidth, "age %d", age)
		f.run(30 * second)
		require.LessOrEqual(t, f.getAge(), 30*second)
	}
}

func TestSendersOfAnUnrestoredBackupHaveTheTimeToReturn(t *testing.T) {
	t.Parallel()
	for _, age := range []int64{2 * minute, 9 * minute, 30 * minute, 5 * hour} {
		for _, hasRestart := range []bool{false, true} {
			f := newSuccessorFleet(age)
			f.addSenders(20, sender{interval: 20 * second, next: f.clock, speed: 50})
			if f.run(30 * second); hasRestart {
				f.stopCluster(5 * minute)
			}
			f.run(60 * second)
			f.addSenders(3, sender{interval: 20 * second, next: f.restore.ResumeTime, speed: 50})
			f.run(15 * minute)
			require.Empty(t, f.refusedIDs, "age %d, restart %t", age, hasRestart)
			require.LessOrEqual(t, f.getAge(), 30*second)
		}
	}
}

func TestImportGivesAWatermarkBesideAnUnrestoredBackup(t *testing.T) {
	t.Parallel()
	f := newSuccessorFleet(5 * hour)
	f.historyEnd = startClock - hour
	f.run(minute)
	require.Equal(t, f.historyEnd, f.getWatermark())
}

// The fleet is current, and the node of one sender refuses the middle of its backlog.
func TestFaultExtendsTheWaitForTheSendersOfAnUnrestoredBackup(t *testing.T) {
	t.Parallel()
	for _, start := range []int64{10 * second, 70 * second, 95 * second} {
		for _, length := range []int64{40 * second, 3 * minute} {
			f := newSuccessorFleet(70 * minute)
			f.addSenders(20, sender{interval: 15 * second, next: f.clock, speed: 50})
			slow := f.addQueueSender(queueSender{id: 100, interval: 15 * second, rate: 15, backoff: second})
			slow.next -= 45 * minute
			f.run(start)
			f.isOverloaded[slow.id%4] = true
			f.run(length)
			f.isOverloaded[slow.id%4] = false
			f.run(15 * minute)
			require.Empty(t, f.refusedIDs, "%d ms from %d ms on", length, start)
			require.LessOrEqual(t, f.getAge(), 30*second)
		}
	}
}

// The outage exempts their backlog from the rates of tenants.
func TestTimeSinceAnUnrestoredBackupIsAnOutageUntilTheFirstWrite(t *testing.T) {
	t.Parallel()
	f := newSuccessorFleet(hour)
	f.run(5 * minute)
	f.addSenders(3, sender{interval: 15 * second, next: f.clock, speed: 50})
	f.run(30 * second)
	fault, isOpen := f.machine.GetFault(f.getNow())
	require.Equal(t, []any{true, f.restore.Watermark, f.restore.Watermark}, []any{isOpen, fault.Watermark, fault.OutageStart})
	require.InDelta(t, 30*second, fault.Age, float64(15*second))
	f.run(100 * second)
	_, isOpen = f.machine.GetFault(f.getNow())
	require.False(t, isOpen)
	require.LessOrEqual(t, f.getAge(), 30*second)
}
