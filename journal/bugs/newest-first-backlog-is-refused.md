# A slow backlog that comes newest first is refused after faults

Open; both forms are in release bbeab1f too, and no fix was tried.

- **Found by:** a model's independent test, on real nodes and in simulation.
- **First form:** One node is killed for 2 s in every 36 s, 15 times. A sender with a backoff of 30 s sends new scrapes at once, and its queue newest first at 1.3 times the scrape rate. Its oldest samples get `sample-too-late`, although the queue has drained for 3 minutes since the last fault. Likely cause: backoffs that `recordReturn` in `watermark/backlog.go` does not restore add up to the timeout of 95 s, and a write into a closed gap does not open it again. For exporters with their own timestamps [a fix](exporter-timestamps-hold-the-watermark.md) had made this worse, which commit a2cee67 undid.
- **Second form:** Two of a producer's four series are always 2 minutes behind, and the node is down once, for 6 minutes. The backlog comes in the same way, and its oldest samples are refused; so are those of 117 of 1,780 simulated histories. Likely cause: `getMixedDelayHold` in `watermark/delay.go` keeps `delayedFrom` for only 95 s, and then follows `settled`, which the undelayed series advance.
