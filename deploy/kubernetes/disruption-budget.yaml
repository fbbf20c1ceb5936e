# A partition with three copies tolerates the loss of one.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: panedb
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: panedb}
