{{- $name := .Release.Name }}
{{- $byZone := eq .Values.spreadOver "zone" }}
{{- if and $byZone (not .Values.podsHaveZoneLabel) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version) }}
{{- fail "Kubernetes before 1.35 does not tell a pod its zone. Set spreadOver=machine, or podsHaveZoneLabel=true if yours does" }}
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name | quote }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ $name | quote }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name | quote }}
spec:
  serviceName: {{ $name }}-peers
  replicas: {{ .Values.replicas }}
  # After a full stop no node is ready before a majority runs, so they must not wait in line.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: {{ $name | quote }}}
  template:
    metadata:
      labels: {app: {{ $name | quote }}}
    spec:
      # This bounds the preStop hook below. A pod that can be spared stops within seconds.
      terminationGracePeriodSeconds: 86400
      {{- if $byZone }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: {{ $name | quote }}}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: {{ $name | quote }}}
      {{- else }}
      # Each pod counts as a rack, so two on one machine could hold a queue's majority.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: {{ $name | quote }}}
      {{- end }}
      containers:
        - name: drover
          env:
            - name: DROVER_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if $byZone }}
            # Kubernetes 1.35 and later copy this label from the machine to the pod.
            - name: DROVER_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # A pod is not told its rack, so each zone counts as one.
            - {name: DROVER_RACK, value: $(DROVER_ZONE)}
            {{- else }}
            - {name: DROVER_RACK, value: $(DROVER_NAME)}
            {{- end }}
            - {name: DROVER_ADVERTISE, value: "$(DROVER_NAME).{{ $name }}-peers:7672"}
            - {name: DROVER_JOIN, value: "{{ $name }}-0.{{ $name }}-peers:7672,{{ $name }}-1.{{ $name }}-peers:7672,{{ $name }}-2.{{ $name }}-peers:7672"}
            - {name: DROVER_SECRET_FILE, value: /etc/drover/secret}
            # An emptyDir outlives a crash of the container, but not the pod. So Drover takes a
            # replaced pod for a machine that has rebooted.
            - {name: DROVER_MARK_DIR, value: /run/drover/marks}
            - {name: DROVER_LOG_FORMAT, value: json}
            # Moving a volume to another machine can take minutes, and is cheaper than replacing its copies.
            - {name: DROVER_REPAIR_AFTER, value: 5m}
            # The preStop hook asks its own node, and logs in with the cluster secret.
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - {name: DROVER_AT, value: "[$(POD_IP)]:7672"}
            {{- if .Values.tls.secretName }}
            - {name: DROVER_TLS_CERT, value: /etc/drover-tls/tls.crt}
            - {name: DROVER_TLS_KEY, value: /etc/drover-tls/tls.key}
            - {name: DROVER_AMQP_TLS, value: ":5671"}
            {{- if not .Values.tls.keepPlainAMQP }}
            - {name: DROVER_AMQP, value: ""}
            {{- end }}
            {{- end }}
            {{- range $name, $port := include "drover.mqttPorts" . | fromJson }}
            - {name: DROVER_{{ $name | upper | replace "-" "_" }}, value: ":{{ $port }}"}
            {{- end }}
            {{- range .Values.extraEnv }}
            - {{ toJson . }}
            {{- end }}
          # A pod is stopped only once every queue keeps a majority without it. So a rolling
          # update waits until the copies of the pod before have caught up, however long that takes.
          lifecycle:
            preStop:
              exec: {command: [drover, safe-to-stop, --self, --wait]}
          ports:
            - {name: amqp, containerPort: 5672}
            {{- if .Values.tls.secretName }}
            - {name: amqps, containerPort: 5671}
            {{- end }}
            {{- range $name, $port := include "drover.mqttPorts" . | fromJson }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
            - {name: peer, containerPort: 7672}
            - {name: http, containerPort: 15672}
          # There is no liveness probe: killing a node that is slow to replay its log only makes it start again.
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
          resources:
            requests: {cpu: {{ .Values.cpu | quote }}, memory: {{ .Values.memory }}}
            limits: {memory: {{ .Values.memory }}}
          {{- include "drover.container" . | nindent 10 }}
            - {name: data, mountPath: /data}
            - {name: marks, mountPath: /run/drover}
            # This is the default place. Naming an --anchor-dir would promise that no snapshot ever holds it.
            - {name: anchor, mountPath: /var/tmp}
            {{- if .Values.tls.secretName }}
            - {name: tls, mountPath: /etc/drover-tls, readOnly: true}
            {{- end }}
            {{- range .Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
      {{- include "drover.pod" . | nindent 6 }}
        - name: marks
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        {{- if not .Values.storage.anchorSize }}
        - {name: anchor, emptyDir: {}}
        {{- end }}
        {{- with .Values.tls.secretName }}
        - name: tls
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
        {{- range .Values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    {{- range $claim, $size := dict "data" .Values.storage.size "anchor" .Values.storage.anchorSize }}
    {{- if $size }}
    - metadata:
        name: {{ $claim }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $size }}}
    {{- end }}
    {{- end }}
