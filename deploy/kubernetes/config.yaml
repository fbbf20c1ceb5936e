# The keys are the flags of `panedb serve --help`. The memory limit is that of the container.
data-dir: /data/panedb
listen: 0.0.0.0:9090
peer-listen: 0.0.0.0:9091

# Keep this list when you scale the StatefulSet: further pods join through these.
initial-peers: [panedb-0.panedb-peers:9091, panedb-1.panedb-peers:9091, panedb-2.panedb-peers:9091]
cluster-key-file: /secrets/cluster-key
admin-token-file: /secrets/admin-token
read-token-file: /secrets/read-token
write-token-file: /secrets/write-token

retention: 15d
rules: [/etc/panedb/rules*.yaml]
# alertmanager-url: [http://alertmanager:9093]
