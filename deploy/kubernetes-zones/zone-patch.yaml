- {op: replace, path: /spec/replicas, value: 1} # In each zone.
# Kubernetes would update the three StatefulSets at once. ./roll-out restarts one zone at a time.
- {op: add, path: /spec/updateStrategy, value: {type: OnDelete}}
- op: add
  path: /spec/template/spec/containers/0/env/-
  value: {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['panedb/zone']"}}}
- {op: add, path: /spec/template/spec/containers/0/args/-, value: --zone=$(ZONE)}
- op: add
  path: /spec/template/spec/containers/0/args/-
  value: --initial-peers=panedb-a-0.panedb-peers:9091,panedb-b-0.panedb-peers:9091,panedb-c-0.panedb-peers:9091
