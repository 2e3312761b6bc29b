# A StatefulSet, although gateways store nothing, because each needs a name of its own for standbys.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gateway
spec:
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: shardline-gateway }
  template:
    metadata:
      labels: { app.kubernetes.io/name: shardline-gateway }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "7411" }
    spec:
      # This must outlast --drain-time.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        # A gateway may be added while a zone is down.
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: shardline-gateway }
      containers:
        - name: gateway
          image: shardline
          args:
            - gateway
            - --credential=/key/phones.pem
            - --map=/map/network.map
            - --zone=$(ZONE)
            - --listen=:7410
            - --admin=:7411
            - --web=:7443
            - --web-url=wss://$(POD_NAME).example.org
            - --web-cert=/tls/tls.crt
            - --web-key=/tls/tls.key
            # Long enough for the load balancer to drop it.
            - --drain-delay=20s
            - --drain-time=45s
            - --log-json
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            # This is empty unless the cluster copies each node's zone to its pods.
            - name: ZONE
              valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } }
          ports:
            - { name: link, containerPort: 7410 }
            - { name: admin, containerPort: 7411 }
            - { name: web, containerPort: 7443 }
          livenessProbe:
            httpGet: { path: /livez, port: admin }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: admin }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "2", memory: 2Gi }
            limits: { memory: 2Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: key, mountPath: /key, readOnly: true }
            - { name: map, mountPath: /map, readOnly: true }
            - { name: tls, mountPath: /tls, readOnly: true }
      volumes:
        - { name: key, secret: { secretName: gateway-credential, defaultMode: 0440 } }
        - { name: map, configMap: { name: network-map } }
        - { name: tls, secret: { secretName: gateway-tls, defaultMode: 0440 } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gateways
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: shardline-gateway }
---
# The one URL. It leads only to gateways that are ready.
apiVersion: v1
kind: Service
metadata:
  name: chat
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  selector: { app.kubernetes.io/name: shardline-gateway }
  ports:
    - { name: web, port: 443, targetPort: web }
---
apiVersion: v1
kind: Service
metadata:
  name: gateway-0
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: gateway-0 }
  ports:
    - { name: link, port: 7410 }
    - { name: web, port: 443, targetPort: web }
---
apiVersion: v1
kind: Service
metadata:
  name: gateway-1
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: gateway-1 }
  ports:
    - { name: link, port: 7410 }
    - { name: web, port: 443, targetPort: web }
---
apiVersion: v1
kind: Service
metadata:
  name: gateway-2
spec:
  type: LoadBalancer
  externalTrafficPolicy: Local
  publishNotReadyAddresses: true
  selector: { statefulset.kubernetes.io/pod-name: gateway-2 }
  ports:
    - { name: link, port: 7410 }
    - { name: web, port: 443, targetPort: web }
