# Each bridge has an address of its own, since clients choose their bridge. Every Service also leads to a bridge that
# is not ready: it becomes so only by hearing from the others, and with one shard stalled it still serves the rest.
apiVersion: v1
kind: Service
metadata:
  name: bridges
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: shardline-bridge }
  ports:
    - { name: link, port: 7400 }
    - { name: admin, port: 7401 }
    - { name: web, port: 7402 }
---
apiVersion: v1
kind: Service
metadata:
  name: bridge-0
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: bridge-0 }
  ports:
    - { name: link, port: 7400 }
    - { name: web, port: 443, targetPort: web }
---
apiVersion: v1
kind: Service
metadata:
  name: bridge-1
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: bridge-1 }
  ports:
    - { name: link, port: 7400 }
    - { name: web, port: 443, targetPort: web }
---
apiVersion: v1
kind: Service
metadata:
  name: bridge-2
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: bridge-2 }
  ports:
    - { name: link, port: 7400 }
    - { name: web, port: 443, targetPort: web }
