{{- if not .Values.fleet.existingSecret }}
{{- $name := printf "%s-fleet" .Release.Name }}
{{- /* An upgrade keeps the key, or old and new agents would not hear each other. */}}
{{- if not (lookup "v1" "Service" .Release.Namespace "") }}
{{- fail "set fleet.existingSecret: with no cluster to ask, as under `helm template`, each rendering would make a new key and split the fleet" }}
{{- end }}
{{- $earlier := lookup "v1" "Secret" .Release.Namespace $name }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  labels: {{- include "nearwire.labels" . | nindent 4 }}
data:
  key: {{ dig "data" "key" (randBytes 32) $earlier | quote }}
{{- end }}
