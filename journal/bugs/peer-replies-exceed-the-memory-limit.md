# Replies of peers exceed the memory limit in a lasting overload (open)

- **Found by:** the second run of [ten fleets](../ten-fleets.md#second-run), after 12 minutes of overload.
- **Shows as:** the kernel killed two of 20 nodes at 30.9 GiB of anonymous memory, with `--memory-limit 28GiB` on machines of 32 GiB. No checked answer was wrong.
- **Evidence:** two minutes earlier, one of them had a live heap of 23 GB. Of that, 10.7 GB were payloads from `rpc.frameReader.readFrame`, and 5.4 GB sums of cell tables. The budget counted 1.7 GB as `merged-replies`, and 11.2 GB as `other`. The second node had 1 GB of payloads and 7 GB of tables at that time, so it may have another cause.
- **Likely cause, from reading the code:** `readFrame` allocates a reply when its header arrives, before any reservation. Replies that wait for a merge on a node that is short of CPU are therefore bounded only by the number of concurrent fan-outs.
- **Not tried:** a reproduction on one machine, and a fix. The receiver could reserve a large reply's announced size, and acknowledge its fragments only once it has the memory. Advances and rules would need a share that reads cannot take.
