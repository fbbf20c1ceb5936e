# /etc/panedb/config.yaml of one of three nodes. The keys are the flags of `panedb serve --help`.

# These differ between the machines.
listen: 10.0.0.1:9090
peer-listen: 10.0.0.1:9091
zone: a

initial-peers: [10.0.0.1:9091, 10.0.0.2:9091, 10.0.0.3:9091]
cluster-key-file: /etc/panedb/cluster-key
admin-token-file: /etc/panedb/admin-token
read-token-file: /etc/panedb/read-token
write-token-file: /etc/panedb/write-token

retention: 15d
rules: [/etc/panedb/rules/*.y*ml]
# alertmanager-url: [http://10.0.0.9:9093]
