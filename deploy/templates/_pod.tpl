{{/* What the pods of the nodes and of the jobs have in common. It ends inside the list of volumes. */}}
{{- define "drover.pod" -}}
automountServiceAccountToken: false
# They would fill the environment with DROVER_* variables of their own.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- range $key := list "imagePullSecrets" "nodeSelector" "tolerations" }}
{{- with get $.Values $key }}
{{ $key }}: {{ toJson . }}
{{- end }}
{{- end }}
volumes:
  - name: secret
    secret: {secretName: {{ default .Release.Name .Values.existingSecret | quote }}, defaultMode: 0440}
{{- end }}

{{/* The same for their containers. It ends inside the list of mounts. */}}
{{- define "drover.container" -}}
image: {{ required "set image to where you pushed the image that `make release` builds" .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: secret, mountPath: /etc/drover, readOnly: true}
{{- end }}

{{/* The ports for MQTT, as JSON. Each has the name of its flag. */}}
{{- define "drover.mqttPorts" -}}
{{- $ports := dict }}
{{- $tls := .Values.tls.secretName }}
{{- /* An upgrade with --reuse-values has none. */}}
{{- $mqtt := .Values.mqtt | default dict }}
{{- $plain := or (not $tls) $mqtt.keepPlain }}
{{- if and $mqtt.enabled $plain }}{{ $_ := set $ports "mqtt" "1883" }}{{ end }}
{{- if and $mqtt.enabled $tls }}{{ $_ := set $ports "mqtt-tls" "8883" }}{{ end }}
{{- if and $mqtt.webSocket $plain }}{{ $_ := set $ports "mqtt-ws" "15675" }}{{ end }}
{{- if and $mqtt.webSocket $tls }}{{ $_ := set $ports "mqtt-wss" "15676" }}{{ end }}
{{- toJson $ports }}
{{- end }}
