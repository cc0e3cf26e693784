{{- $monitoring := .Values.monitoring | default dict }}
{{- if and (or $monitoring.traffic $monitoring.operator) (not .Values.metricsPort) }}
{{- fail "monitoring.traffic and monitoring.operator need metricsPort" }}
{{- end }}
{{- if $monitoring.traffic }}
# It asks every agent for a sample at each scrape. Its pod has another name than theirs, to stay out of their Service.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-traffic
  labels: {{- include "nearwire.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: nearwire-traffic
      app.kubernetes.io/instance: {{ .Release.Name | quote }}
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 1
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      imagePullSecrets: {{- toYaml .Values.image.pullSecrets | nindent 8 }}
      containers:
        - name: traffic
          {{- include "nearwire.image" . | nindent 10 }}
          args:
            - traffic
            - --hosts={{ .Release.Name }}-fleet.{{ .Release.Namespace }}.svc:{{ .Values.metricsPort }}
            - --listen=[$(POD_ADDRESS)]:9741
          env:
            - name: POD_ADDRESS
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: metrics, containerPort: 9741}
          securityContext:
            runAsUser: 65534
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
{{- end }}
{{- if $monitoring.operator }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nearwire.labels" . | fromYaml | merge dict $monitoring.labels | toYaml | nindent 4 }}
spec:
  selector:
    matchLabels:
      app.kubernetes.io/instance: {{ .Release.Name | quote }}
  podMetricsEndpoints:
    - {port: metrics, interval: 60s, scrapeTimeout: 45s}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nearwire.labels" . | fromYaml | merge dict $monitoring.labels | toYaml | nindent 4 }}
spec: {{- .Files.Get "files/alerts.yaml" | nindent 2 }}
{{- end }}
{{- if $monitoring.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-dashboard
  labels: {{- include "nearwire.labels" . | nindent 4 }}
    grafana_dashboard: "1"
data:
  nearwire.json: {{ .Files.Get "files/dashboard.json" | quote }}
{{- end }}
