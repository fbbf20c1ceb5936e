# A reader of ALERTS settled steps before its prerequisite had written them

- **Found by:** a model's independent test.
- **How it showed:** After an outage the watermark waited for a host that was 9 minutes behind. Its backlog then moved the watermark by minutes at once. `count by (instance) (ALERTS{alertname="Base"})` had 10 of the 12 firings of `Base`.
- **Cause:** A reader settled its steps by the lateness window, like any rule. But its input is written after the epoch that brings the samples. One pane of margin hid that, until one epoch had both a backlog and a jump of the watermark.
- **Fix:** A reader settles a step only once each prerequisite has written a step that is a lateness window later, and awaits no alert that the reader depends on. That proves that the prerequisite has read the last samples of that step, and holds along a chain. The wait has a deadline of 5 minutes on the clock, for prerequisites with a long interval and for cycles, which rely on settling to end a mutual wait.
- **Wrong guess:** The report proposed to bound the settled time by the awaited alerts alone. That misses a backlog that nothing predicted, and readers without keys, which never ask for those alerts. The second and third scenario show both.
- **Tests:** the scenarios with `jump` in `internal/rules/alerting/testdata/readers.txt`.
- **Cost:** A reader keeps up to 5 more minutes of steps, and that is also added to the longest deferral of its notifications.
