# One series of very wide histograms exceeds the memory limit

Open; no fix was tried.

- **Found by:** a model's independent test.
- **How it shows:** One client sends 140 native histograms of 300,000 buckets to one series, one request of 300 KB at a time. A node with `--memory-limit 256MiB` peaks at 979 MiB. With 300 buckets it stays within the limit.
- **Cause:** Not traced. No limit bounds the buckets of one histogram.
