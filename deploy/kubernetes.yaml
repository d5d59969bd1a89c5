# A site of three servers, in the namespace "tessel". docs/kubernetes.md has the steps, and the reasons.
# Nothing here founds a site. That is done once, by hand.
apiVersion: v1
kind: ConfigMap
metadata: {name: tessel, namespace: tessel}
data:
  tessel.yaml: |
    cluster: tessel
    site: yard
    # The founders, for good. Leave this as it is when you add servers.
    servers:
      - {name: tessel-0, address: "tessel-0.tessel.tessel.svc:7421"}
      - {name: tessel-1, address: "tessel-1.tessel.tessel.svc:7421"}
      - {name: tessel-2, address: "tessel-2.tessel.tessel.svc:7421"}
    data_dir: /var/lib/tessel
    revocations: /etc/tessel-credentials/revocations.pem
    api_listen: ":7411"
    peer_listen: ":7421"
    metrics_listen: ":7419"
    # The status warns until this is set.
    # archive: s3://tessel/terminals
---
apiVersion: v1
kind: Service
metadata: {name: tessel, namespace: tessel}
spec:
  clusterIP: None
  # Servers must find each other before any is ready, and one that is not safe to stop still serves.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: tessel}
  ports:
    - {name: api, port: 7411}
    - {name: metrics, port: 7419}
    - {name: peers, port: 7421}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tessel, namespace: tessel}
spec:
  maxUnavailable: 1
  # AlwaysAllow would evict just those servers that the site needs.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector: {matchLabels: {app.kubernetes.io/name: tessel}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tessel, namespace: tessel}
spec:
  serviceName: tessel
  replicas: 3
  # No server is ready until the others run.
  podManagementPolicy: Parallel
  # Tractors back off when their links keep ending.
  minReadySeconds: 5
  selector: {matchLabels: {app.kubernetes.io/name: tessel}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: tessel}
    spec:
      # The hook's wait, and then a minute's hand-over.
      terminationGracePeriodSeconds: 600
      automountServiceAccountToken: false
      # Their variables could be taken for settings.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app.kubernetes.io/name: tessel}}
      containers:
        - name: tessel
          image: registry.example/tessel:VERSION
          args: [serve, --config, /etc/tessel/tessel.yaml]
          env:
            - {name: TESSEL_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TESSEL_CREDENTIAL, value: "/etc/tessel-credentials/$(TESSEL_NAME).pem"}
            - {name: TESSEL_API_ADVERTISE, value: "$(TESSEL_NAME).tessel.tessel.svc:7411"}
            - {name: TESSEL_PEER_ADVERTISE, value: "$(TESSEL_NAME).tessel.tessel.svc:7421"}
          ports:
            - {name: api, containerPort: 7411}
            - {name: metrics, containerPort: 7419}
            - {name: peers, containerPort: 7421}
          # It waits for as long as it takes: a restart would not help a server to catch up.
          startupProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1000000000
          # The budget counts ready pods, so this is what makes an eviction ask the site.
          readinessProbe:
            httpGet: {path: /safe-to-stop, port: metrics}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 1
          livenessProbe:
            httpGet: {path: /healthz, port: metrics}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # A rolling update and a deletion pass the budget by.
          lifecycle:
            preStop:
              exec: {command: [tessel, probe, "http://localhost:7419/safe-to-stop", --wait, 8m30s]}
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tessel}
            - {name: last-loss, mountPath: /var/lib/tessel.last-loss}
            - {name: settings, mountPath: /etc/tessel, readOnly: true}
            - {name: credentials, mountPath: /etc/tessel-credentials, readOnly: true}
      volumes:
        - {name: settings, configMap: {name: tessel}}
        - {name: credentials, secret: {secretName: tessel, defaultMode: 288}} # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
    # It holds a record that must outlast the data.
    - metadata: {name: last-loss}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
