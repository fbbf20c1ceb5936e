apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [nodes, services.yaml, disruption-budget.yaml]
images:
  - name: panedb
    newName: panedb # The repository that you pushed the image to.
    newTag: development
# A change to these files restarts the pods one at a time.
configMapGenerator:
  - name: panedb
    files: [config.yaml, rules.yaml]
