{{- if .Values.monitoring.enabled }}
{{- $job := printf "drover/%s/%s" .Release.Namespace .Release.Name }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app: {{ .Release.Name | quote }}}
  podMetricsEndpoints:
    - port: http
      # The alert rules and the dashboard tell clusters apart by their jobs.
      relabelings: [{targetLabel: job, replacement: {{ $job | quote }} }]
      {{- if .Values.tls.secretName }}
      # Prometheus connects to a pod's address, which the certificate does not name. It sends no login.
      scheme: https
      tlsConfig: {insecureSkipVerify: true}
      {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "prometheus/alerts.yaml" | replace `job="drover"` (printf "job=%q" $job) | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {grafana_dashboard: "1"}
data:
  drover.json: {{ .Files.Get "grafana/dashboard.json" | toJson }}
{{- end }}
