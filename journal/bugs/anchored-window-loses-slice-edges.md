# `anchored` and `smoothed` windows were wrong at the edges of a slice

**Found by** a model's independent test, senders/01 of the last tests of clients.

**Symptom.** `increase(x[1d] anchored)` over a week had wrong values at some steps, with status 200.

**Cause.** A large range is evaluated in slices of steps. Each slice got only the samples of its windows, without the lookback that these modifiers read on both sides.

**Fix.** The selection and the slices take their times from one function, `getSampleRange`.

**Test.** `TestAnchoredAndSmoothedWindowsReadBeyondTheirSlice`.

**Cost.** A slice with such a modifier gets 10 more minutes of samples; not measured.
