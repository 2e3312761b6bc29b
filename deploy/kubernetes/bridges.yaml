apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: bridge
spec:
  replicas: 3
  serviceName: bridges
  # No bridge is ready until the others of its shards have started.
  podManagementPolicy: Parallel
  # A rolling update ignores the disruption budget, and with Parallel would stop a second bridge while one is down.
  # So a new template reaches a pod only when you evict it, as docs/containers.md shows.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: { app.kubernetes.io/name: shardline-bridge }
  template:
    metadata:
      labels: { app.kubernetes.io/name: shardline-bridge }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "7401" }
    spec:
      # This must outlast --drain-time.
      terminationGracePeriodSeconds: 315
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # With fewer zones a bridge stays pending, where it would otherwise share a zone without a word.
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: shardline-bridge }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: shardline-bridge }
      containers:
        - name: bridge
          image: shardline
          args:
            - bridge
            - --key=/key/bridge.pem
            - --map=/map/network.map
            - --dir=/data/bridge
            - --notes=/notes
            - --listen=:7400
            - --admin=:7401
            - --web=:7402
            - --web-cert=/tls/tls.crt
            - --web-key=/tls/tls.key
            - --drain-time=5m
            - --log-json
          env:
            - name: POD_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
          ports:
            - { name: link, containerPort: 7400 }
            - { name: admin, containerPort: 7401 }
            - { name: web, containerPort: 7402 }
          livenessProbe:
            httpGet: { path: /livez, port: admin }
            timeoutSeconds: 5
            failureThreshold: 6
          # This paces evictions. The Services ignore it.
          readinessProbe:
            httpGet: { path: /readyz, port: admin }
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            # Each bridge sees only its own key.
            - { name: keys, mountPath: /key/bridge.pem, subPathExpr: $(POD_NAME).pem, readOnly: true }
            - { name: map, mountPath: /map, readOnly: true }
            # With a subPath, a renewed certificate would never arrive.
            - { name: tls, mountPath: /tls, readOnly: true }
            - { name: data, mountPath: /data }
            - { name: notes, mountPath: /notes }
      volumes:
        - { name: keys, secret: { secretName: bridge-keys, defaultMode: 0440 } }
        - { name: map, configMap: { name: network-map } }
        - { name: tls, secret: { secretName: bridge-tls, defaultMode: 0440 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 100Gi } }
    # Leave this one out of snapshots. It shows when the data has gone back to one.
    - metadata: { name: notes }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 1Gi } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: bridges
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: shardline-bridge }
