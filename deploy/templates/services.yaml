apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
spec:
  clusterIP: None
  # A node is not ready until it has joined, and joins through these names.
  publishNotReadyAddresses: true
  selector: {app: {{ .Release.Name | quote }}}
  ports:
    - {name: peer, port: 7672}
    - {name: http, port: 15672}
---
# For clients. A node that is drained, in maintenance or cut off fails /readyz, and so leaves this service.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  {{- with .Values.service.annotations }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  type: {{ .Values.service.type | quote }}
  selector: {app: {{ .Release.Name | quote }}}
  ports:
    {{- if or (not .Values.tls.secretName) .Values.tls.keepPlainAMQP }}
    - {name: amqp, port: 5672}
    {{- end }}
    {{- if .Values.tls.secretName }}
    # By name, so that a pod which has yet to restart with TLS gets no connections.
    - {name: amqps, port: 5671, targetPort: amqps}
    {{- end }}
    {{- range $name, $port := include "drover.mqttPorts" . | fromJson }}
    - {name: {{ $name }}, port: {{ $port }}, targetPort: {{ $name }}}
    {{- end }}
    - {name: http, port: 15672}
---
# This leads `drover scale` to any node that is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-control
spec:
  selector: {app: {{ .Release.Name | quote }}}
  ports:
    - {name: peer, port: 7672}
