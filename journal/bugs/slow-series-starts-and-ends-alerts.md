# A series that arrives at half speed starts and ends alerts falsely

- **Found by:** a model's independent checker, in five of five runs of one seed; two were of release 60c1749.
- **State:** Open. No fix was tried, and the repository has no test of it.
- **Shows as:** One series with an interval of 60 s is sent at half the clock's rate until it is 150 s behind, while the other series of its host have their own delays. `count_over_time(load[2m]) < 2` with a `for` of 30 s starts falsely, and `delta(load[2m]) < -1.013` ends 60 s too early and starts again.
- **Suspected cause:** Its samples arrive 120 s apart, which exceeds the 90 s for which a silent input holds a start. That would not explain the end.
