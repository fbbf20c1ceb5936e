# The cost of a rule step

## Where it goes

Kubernetes with 4,000 hosts, 800 rules and no panels, one node on 4 cores of a shared machine, 300 s in steady state.
Rules were about a quarter of the CPU, and writes most of the rest. Counted cost in seconds, one run each:

| Work | Before | After | Change |
|---|---|---|---|
| Alert queries | 10.3 | 9.7 | |
| Probes | 1.7 | 0.2 | [Checks](recorded-name-checks.md) replace their searches |
| Row counts, since the start | 10.8 | 2.2 | They keep their bindings for the rule, and are skipped where a count gathers as many rows as the rule |

After a restart at full size, probes counted 18 s, nearly all to size the batches of recording rules. A marker now holds that size.

## Applying a step

The floor is to read a row's labels and its alert once: about 250 bytes, or 25 ns. A step hashed each row three
times, visited the alerts in map order, and built the labels of each `ALERTS` sample. Results are in label order, so the
alerts now are too, and one merge matches them. An alert keeps its producer's hash and its series' labels, for about 190 bytes.

`BenchmarkStep`, 60,000 alerts, alternating runs on an idle machine: 36.8, 35.1 and 28.6 ms before; 8.9, 8.7 and 8.4 ms
after. That is 145 ns per alert, in four passes.

The first version interned the labels of new rows before the admission. At ten times Moraine, refused results of 600,000
rows thus took 2% of all CPU.

## State writes

`ALERTS` is a late sample per alert and step. Writing unchanged alerts in batches would empty `max_over_time(ALERTS[1m])`, and a
view would gather millions of series, so it stays. Late changes are now listed per metric instead, and the series are created and
written in one order. When writes fell behind, dropping a batch forced a full refresh, which is three times as large; now the
unchanged samples are dropped first.

## Deferred steps

On Moraine with 6,000 hosts, compiling the list of late instances took 1.3 s of CPU in 120 s, against 3.5 s for all
scans (one profile). The parser compiled it twice per rule and node. A long pattern is now replaced by a placeholder before parsing.

## Catch-ups

A step over 3 minutes old scans whole windows, whatever the number of steps. At ten times Moraine, rules that waited
for samples advanced by 1.25 steps per scan. They now advance to multiples of 2 minutes.

| Option against starving the panels | Outcome |
|---|---|
| Run a catch-up as an ordinary query | Not built: a saturated queue refuses it, exactly when it matters |
| A background group with 24 steps per batch, idle for half of the time, but at least three times as fast as the clock | Chosen. Current rules no longer wait for it. Not measured alone |

## At full size

Kubernetes with 60,000 hosts on three machines, 8 minutes after a restart, 30 s of one run of `35597e6`: all 1,144 steps were applied
within 2 s of their publication, after 0.99 s on average. Rules counted 0.43 cores, of which alert queries took 0.34. Earlier in that
run, 6,740 steps waited for the samples of the restart's gap, for 83 s on average.

At ten times Moraine (one run, one profile of about 15 s), 2 of 8,000 rules waited, but steps took 13 s on average and none met 2 s. The workers
were saturated, with rules at 16% of the reserved cost. Slow batches had been split, so 65 ran in the background, each with its own
scans. Not built: telling a slow cluster from a slow rule before a split.
