apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: backup
spec:
  serviceName: backup
  selector:
    matchLabels: { app.kubernetes.io/name: shardline-backup }
  template:
    metadata:
      labels: { app.kubernetes.io/name: shardline-backup }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "7401" }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: backup
          image: shardline
          args:
            - backup
            - --follow
            - --key=/key/backup.pem
            - --grant=/key/backup.jwt
            - --map=/map/network.map
            - --metrics=:7401
            - --log-json
            - /data/backup
          ports:
            - { name: metrics, containerPort: 7401 }
          readinessProbe:
            httpGet: { path: /readyz, port: metrics }
          resources:
            requests: { cpu: 500m, memory: 1Gi }
            limits: { memory: 1Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: key, mountPath: /key, readOnly: true }
            - { name: map, mountPath: /map, readOnly: true }
            - { name: data, mountPath: /data }
      volumes:
        - { name: key, secret: { secretName: backup-key, defaultMode: 0440 } }
        - { name: map, configMap: { name: network-map } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 200Gi } }
