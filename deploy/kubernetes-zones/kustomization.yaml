# One StatefulSet for each of three zones, with the configuration and the services of ../kubernetes.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../kubernetes, a, b, c]
images:
  - name: panedb
    newName: panedb # The repository that you pushed the image to.
    newTag: development
patches:
  - target: {kind: StatefulSet, labelSelector: "!panedb/zone"}
    patch: |
      {$patch: delete, apiVersion: apps/v1, kind: StatefulSet, metadata: {name: panedb}}
  - target: {kind: StatefulSet, labelSelector: panedb/zone}
    path: zone-patch.yaml
