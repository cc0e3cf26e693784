apiVersion: node.k8s.io/v1
kind: RuntimeClass
metadata:
  name: {{ .Values.runtimeClass | quote }}
  labels: {{- include "nearwire.labels" . | nindent 4 }}
handler: nearwire
scheduling:
  nodeSelector: {{- toYaml .Values.nodeSelector | nindent 4 }}
