# The test of vmctl failed on a loaded machine

- **Found by:** a model's run of `TestVmctlLoadsPrometheusBlocks` beside other tests.
- **Showed as:** too few samples, or a watermark that never reached the newest block. Builds from before and after a change to imports failed alike.
- **Cause:** vmctl 1.79.5 can exit with 0 before it has sent all series. Against a mock that accepts everything, 13 of 40 concurrent runs on 3 cores reported fewer than the 1,200 samples.
- **Fix:** the test repeats vmctl until its own statistics show 1,200 samples. Every run must still exit with 0, and the expected sum is unchanged.
- **Wrong guess:** that the new wait of an import for its retention check had cancelled the last request.
