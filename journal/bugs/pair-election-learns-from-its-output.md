# Pairs of senders lost backlogs and doubled scrapes

- **Found by:** a model's independent tests, clients/01, clients/02, clients/03, clients/10, clients/15 and clients/16.
- **Showed as:** a standby's backlog got 204 and was dropped. Scrapes counted twice after a reload, with three replicas, or with an interval of 15 minutes. A takeover after a series' first sample left 41 s.
- **Cause:** the election learned the interval from the samples that it had saved, stale markers included. Standby samples never reached the log, so a wrong interval could not be corrected, and without evidence a sample was dropped.
- **Fix:** a new election, from cluster version 2 on. Every sample enters the log, and each series keeps the last value, gap and marker of up to three senders. The interval comes from each sender's own values, and changes only when a gap repeats. A standby's value before the newest saved one is dropped only if a saved value is near it. An election outlives the lateness window if its interval is long or unknown.
- **Failed attempt:** remembering only the last interval before a lengthening left one shuffled backlog in 600,000 with a gap over the bound. The first one is now kept.
- **Tests:** `TestRedundantSendersWithFaultsGiveOneSeries` and `TestShuffledBacklogsOfAPairFillEachOthersGaps` (seeded), and the other tests of `sender_election_test.go`.
- **Cost:** a pair's log traffic doubles, and a series takes 104 bytes instead of 40. Speed is not measured. There is a new command kind and manifest section.
- **Remaining:** with intervals over 26 s, each further sender can add one sample at the start of a series, and a longer interval adds two.
- **A third sender:** a takeover within 10 minutes of a handover took two intervals plus 6 s (seed 4,919 of the first test). Handing over at every scrape would drop a quarter of the scrapes. A standby's value that arrives before the elected sender's late one is now saved without a handover, which can cost that sender two scrapes. Test: `TestTakeoverOfAThirdSenderLeavesAtMostTwoIntervals`.
