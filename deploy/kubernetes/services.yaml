# Clients reach the ready pods.
apiVersion: v1
kind: Service
metadata:
  name: panedb
spec:
  selector: {app.kubernetes.io/name: panedb}
  ports:
    - {name: http, port: 9090}
---
# Peers must resolve each other before they can become ready.
apiVersion: v1
kind: Service
metadata:
  name: panedb-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: panedb}
  ports:
    - {name: peers, port: 9091}
