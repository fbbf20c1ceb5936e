package partition

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFirstOwnerOfAKeySurvivesARestart(t *testing.T) {
	p := newPairTest(t)
	register := func(id RegistryID, owner uint64) any {
		return applyCommand(p.local, EncodeRegistrations(id, DenyOtherOwners, []Registration{{Key: owner, Owner: owner, Expiry: startTime}, {Key: 0, Owner: owner, Expiry: startTime}}))
	}
	for id := range registryCount {
		require.Empty(t, register(id, 1))
		p.restart()
		require.Equal(t, DeniedIndexes{1}, register(id, 2))
		require.Empty(t, register(id, 1))
	}
	p.advanceWatermark(p.local.GetLateness() + 15_000)
	require.Equal(t, DeniedIndexes{1}, register(SeriesRegistry, 2))
	require.Empty(t, register(TimestampRegistry, 2))
	require.Empty(t, p.local.registries[TimestampRegistry].entries)
}

func TestOneGroupCannotFillARegistry(t *testing.T) {
	p := newPairTest(t)
	for id, capacity := range registryCapacities {
		registrations := make([]Registration, capacity)
		for index := range registrations {
			registrations[index] = Registration{Key: NewRegistryKey(1, uint64(index)<<groupBits), Owner: 1, Expiry: startTime}
		}
		key := NewRegistryKey(2, 0)
		registrations = append(registrations, Registration{key, 1, startTime, 0}, Registration{key, 2, startTime, 0})
		require.Equal(t, DeniedIndexes{capacity + 1}, applyCommand(p.local, EncodeRegistrations(RegistryID(id), DenyOtherOwners, registrations)))
	}
}

func TestFullRegistryKeepsTheKeysThatAreInUse(t *testing.T) {
	p, capacity := newPairTest(t), registryCapacities[SeriesRegistry]
	register := func(registrations ...Registration) any {
		return applyCommand(p.local, EncodeRegistrations(SeriesRegistry, DenyOtherOwners, registrations))
	}
	registrations := make([]Registration, capacity+10)
	for index := range registrations {
		registrations[index] = Registration{Key: NewRegistryKey(uint64(index), uint64(index)<<groupBits), Owner: 1, Expiry: startTime}
	}
	require.Empty(t, register(registrations...))
	require.Len(t, p.local.registries[SeriesRegistry].entries, capacity)

	denied := Registration{Key: registrations[5].Key, Owner: 2, Expiry: startTime + pairSpan}
	require.Equal(t, DeniedIndexes{0}, register(denied))
	p.advanceWatermark(p.local.GetLateness() + 15_000)
	require.Equal(t, DeniedIndexes{0}, register(denied))
	require.Len(t, p.local.registries[SeriesRegistry].entries, 1)
}

func TestConcurrentOwnerStaysDenied(t *testing.T) {
	p := newPairTest(t)
	register := func(owner uint64, timestamp int64) any {
		return applyCommand(p.local, EncodeRegistrations(SeriesRegistry, DenyConcurrentOwners, []Registration{{1, owner << groupBits, startTime, timestamp}}))
	}
	require.Empty(t, register(1, 1000))
	require.NotEmpty(t, register(2, 1000+minSuccessionDelay))
	p.restart()
	require.NotEmpty(t, register(2, pairSpan))
	require.Empty(t, register(3, 1001+minSuccessionDelay))
	require.NotEmpty(t, register(3, 1000+minSuccessionDelay))
	require.NotEmpty(t, register(3, pairSpan))
	require.Empty(t, register(1, 0))
}
