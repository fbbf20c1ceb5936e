# A test of the histograms' memory failed now and then

**Found by** a run of the tests on two cores.

**Symptom.** `TestReadReservesTheHistogramsOfASeries` got `memory-in-use` in 8 of 60 runs.

**Cause.** The test read before the store had released its sealed head, which happens in the background after the writer's next call.

**Fix.** It waits for that, with the same assertions.
