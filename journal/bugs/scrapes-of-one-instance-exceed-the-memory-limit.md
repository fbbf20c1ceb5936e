# The search for a target's other resources exceeded the memory limit

- **Found by** a model's independent test. Release 518354f has this bug.
- **How it showed:** One batch of 1 MB with the `up` of 1,500 agents that all scrape `localhost:9100` took 927 of 512 MiB, and got no reply in 60 s. Requests with thousands of points of one `up` took 502 and 1,339 of 256 MiB.
- **Cause:** To [end the other set of a target's series](failed-scrape-splits-a-collector-target.md), each scrape kept all series of its `job` and `instance`, with all their samples, and a copy of its attributes.
- **Fix:** A success that follows another reads only its own `up`. The other scrapes read their neighbors once for each pane, in batches of 4 MiB, and share their labels. A reply has 256 samples of a series.
- **Test:** `TestAgentsWithOneInstanceAreNotComparedInPairs`. The cases that showed it take 39 MiB and 0.2 s, and at most 60 MiB.
- **Cost:** A healthy scrape reads one series where it read none. Where the neighbors exceed 4 MiB, which takes thousands, no scrape ends another resource. Each scrape of a pair still reads its neighbors.
