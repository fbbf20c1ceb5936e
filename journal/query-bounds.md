# Bounding a query before it runs

## Problem

On a node of 2 GiB, short queries took up to 4.4 GB and ignored their timeout: repetitions in regular expressions, nested `label_join`, and `format_query` of deep nesting. Nested `label_replace` panicked. The parser compiles patterns and cannot be interrupted, and partitions run label transforms that cannot fail.

## Options

| Subject | Chosen | Rejected |
|---|---|---|
| Patterns | One pass of the lexer estimates their instructions, and the parse reserves that memory | A length limit: `a{1000}` is 7 bytes, while a harmless list of hosts can have 100 KB |
| Label growth | A static bound per label, through the tree | A check in each transform, which would need an error path through every binding. Counting each `$` as a copy, which refuses the common chain of `"$1$2"` over `"(.*)-(.*)"`; groups overlap only if nested |
| Inputs over the memory limit | Evaluate the range in quarters, and join them into one maintained answer | Refusing: a panel that is cheap to refresh would never get its first answer |
| `lookback_delta` | Instant selectors read raw samples | A field in every summary, for a parameter that none of the workloads sends |

A queue ticket covers one operator, whose inputs are complete, so none is held during a read.

## A wrong first fix

A series or label range that ended past the watermark lost its end, and so missed series that are scraped once a minute. I first moved its start back by the time that had elapsed since the watermark. The fault checker then found two different answers in one epoch, because that reads the clock. The shift now depends only on the request and the watermark.
