apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../../kubernetes/nodes]
nameSuffix: -c
labels:
  - {pairs: {panedb/zone: c}, includeSelectors: true}
patches:
  - target: {kind: StatefulSet}
    # Replace zone-c by the name of one of your cluster's zones.
    patch: |
      - {op: add, path: /spec/template/spec/nodeSelector, value: {topology.kubernetes.io/zone: zone-c}}
