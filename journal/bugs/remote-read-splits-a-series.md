# Prometheus counted a large series twice

**Found by** a model's independent test.

**Symptom.** A remote read of a week of one native histogram gave `count` 2 near one time, and `rate` failed with a duplicate label set.

**Cause.** A series of over 32 MiB was sent in several frames. The protocol allows that, but Prometheus's client takes each for another series.

**Fix.** A series has one frame. Beyond its `chunked_read_limit` the client fails explicitly, and that limit can be raised.

**Test.** `TestRemoteReadSendsASeriesInOneFrame`.

**Cost.** The chunks of one series must fit in the node's memory budget, or the read is refused.
