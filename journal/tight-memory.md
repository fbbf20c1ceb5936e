# With little summary memory, keep results and lease the rest
