# Test tiers, and the first full runs on two cores

## Problem

`go test ./...` takes 49 minutes on two cores, and had never passed there. Fifteen tests skipped themselves under `-short`, each in its own way.
`test/known` had three Python scripts of fixed bugs on 1,100 lines of copied helpers.

## The first run

1,945 tests passed and two failed.

| Test | Cause | Fix |
|---|---|---|
| `TestRemovedRulesThatReadEachOtherDoNotDeadlock` | [A circular wait](bugs/reordered-readers-await-each-other.md) that delayed pages by 10 minutes. It passed 600 times on idle cores, and so looked like a fault of the test | In the evaluator |
| `TestHistoryOfAPair` | Its parallel subtests started 85 s after it had fixed their timestamps, which were then too late | They run at once |

## The short tier

| Option | Result |
|---|---|
| Mark every long test | About 350 marks, and a new test of processes is in the tier by mistake |
| Skip in the fixtures that start a cluster, exempt one or two tests of each package, and mark the other tests of over 2 s | Chosen: about 115 marks |
| `go build` of the binary in each package of `test` | 4.3 s each, since the link is not cached |
| `go run -exec cp` | Chosen: 0.5 s once cached |

The tier ran 1,652 of 2,000 tests, some in each of the 117 packages that have any. It took 168 s on four cores, of which a full run shared two,
and 297 s on two. Starting and linking the 100 test binaries of `cmd` and `internal` takes about 160 CPU-seconds, whatever is skipped.

## Duplicates

A line-based search listed 556 pairs, nearly all of them import blocks and lists of constants. Comparing the bodies of
small functions found the real ones: six formatters of times, two codecs of an epoch, and three other helpers.
