{{- define "nearwire.labels" -}}
app.kubernetes.io/name: nearwire
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "nearwire.image" -}}
{{- $repository := required "set image.repository to where you pushed the Nearwire image" .Values.image.repository -}}
image: {{ printf "%s:%s" $repository (toString (.Values.image.tag | default .Chart.AppVersion)) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
{{- end }}

{{- define "nearwire.fleetPort" -}}
{{- $earlier := lookup "v1" "Service" .Release.Namespace (printf "%s-fleet" .Release.Name) }}
{{- .Values.fleet.port | default (dig "spec" "ports" (list (dict "port" 9742)) $earlier | first).port }}
{{- end }}

{{/* An argument for each setting. Keys may be dotted or nested. */}}
{{- define "nearwire.settings" -}}
{{- range $key, $value := .settings }}
{{- if kindIs "map" $value }}
{{- include "nearwire.settings" (dict "prefix" (printf "%s%s." $.prefix $key) "settings" $value) }}
{{- else }}
{{- $text := kindIs "float64" $value | ternary (toJson $value) (join "," $value) }}
- {{ printf "--set=%s%s=%s" $.prefix $key $text | quote }}
{{- end }}
{{- end }}
{{- end }}

{{/* The version of mutating admission policies that the cluster serves, or nothing. */}}
{{- define "nearwire.policyApi" -}}
{{- if .Capabilities.APIVersions.Has "admissionregistration.k8s.io/v1/MutatingAdmissionPolicy" -}}
admissionregistration.k8s.io/v1
{{- else if .Capabilities.APIVersions.Has "admissionregistration.k8s.io/v1beta1/MutatingAdmissionPolicy" -}}
admissionregistration.k8s.io/v1beta1
{{- end }}
{{- end }}
