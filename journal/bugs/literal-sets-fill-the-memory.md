# The literal sets of past queries filled a node's memory

- **Found by:** a model's independent test.
- **Showed as:** one client loaded a panel whose variable listed 30,000 hosts, one of which differed each time. After about 65 loads, a node of 512 MiB had 300 MiB in no account, and answered 503.
- **Cause:** each cached selection of a partition kept its matchers for 6 minutes, and a maintained answer kept its plan and its text. Neither counted them, so no eviction freed them.
- **Fix:** a selection has its matchers only during an update; every caller brings them anyway. An answer counts 12 bytes for each character of a long summary, which covers the set and the copies of the text.
- **Rejected:** counting the pattern in each selection. All partitions share it, so 64 of them would count it 64 times, and evict the caches of an ordinary panel with such a variable.
- **Test:** `TestMaintainedAnswerCountsItsLongSelector`. The release of the matchers has no test of its own.
