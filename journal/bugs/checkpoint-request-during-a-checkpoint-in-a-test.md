# A test waited for a checkpoint that was never taken

- **Found by:** a model, in repeated runs of the tests on busy cores.
- **Showed as:** `TestCorruptFilesAreRepairedFromPeers` timed out on its second checkpoint, in 1 of over 150 runs of the package.
- **Cause:** the test. `waitForCheckpoint` returned once the descriptor was written. Until the host has recorded the checkpoint's end, it ignores a request for another, and asks the state machine again after the next command. The test sent none. With that step delayed by 300 ms, all three cases failed.
- **Fix:** `waitForCheckpoint` also waits for that step. The package then passed with the delay.
- **Cost:** None.
