# Prometheus alert and recording rules.
groups: []
