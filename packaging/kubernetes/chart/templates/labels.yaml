{{- if .Values.namespaceLabels }}
# For the label nearwire=off, each node's pod watches the namespaces.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nearwire.labels" . | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nearwire.labels" . | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [namespaces], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nearwire.labels" . | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ .Release.Name }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}, namespace: {{ .Release.Namespace | quote }}}
{{- with $api := include "nearwire.policyApi" . }}
---
# For the label nearwire=on, the API server gives new pods the runtime class.
apiVersion: {{ $api }}
kind: MutatingAdmissionPolicy
metadata:
  name: {{ $.Release.Name }}
  labels: {{- include "nearwire.labels" $ | nindent 4 }}
spec:
  failurePolicy: Ignore
  reinvocationPolicy: Never
  matchConstraints:
    namespaceSelector:
      matchLabels: {nearwire: "on"}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [CREATE], resources: [pods]}
  matchConditions:
    - name: has-no-runtime-class
      expression: "!has(object.spec.runtimeClassName)"
    # The runtime class would add its node selector, and a pod for other nodes could then never start.
    - name: may-run-on-these-nodes
      expression: >-
        !has(object.spec.nodeName) && (!has(object.spec.nodeSelector) || object.spec.nodeSelector.all(key,
        {{- range $key, $value := $.Values.nodeSelector }}
        (key != {{ toJson $key }} || object.spec.nodeSelector[key] == {{ toJson (toString $value) }}) &&
        {{- end }}
        true))
    - name: has-no-affinity-for-other-nodes
      expression: >-
        object.spec.?affinity.?nodeAffinity.?requiredDuringSchedulingIgnoredDuringExecution.?nodeSelectorTerms
        .orValue([]).all(term, term.?matchExpressions.orValue([]).all(each,
        {{- range $key, $value := $.Values.nodeSelector }}
        (each.key != {{ toJson $key }} || (each.operator == "In" && {{ toJson (toString $value) }} in each.values)) &&
        {{- end }}
        true))
    # A DaemonSet's pods are meant for certain nodes too, and static pods are not the API server's to change.
    - name: is-not-a-nodes-own
      expression: >-
        !has(object.metadata.ownerReferences) ||
        object.metadata.ownerReferences.all(owner, !(owner.kind in ["DaemonSet", "Node"]))
  mutations:
    - patchType: JSONPatch
      jsonPatch:
        expression: >-
          [JSONPatch{op: "add", path: "/spec/runtimeClassName", value: {{ toJson $.Values.runtimeClass }}}]
---
apiVersion: {{ $api }}
kind: MutatingAdmissionPolicyBinding
metadata:
  name: {{ $.Release.Name }}
  labels: {{- include "nearwire.labels" $ | nindent 4 }}
spec:
  policyName: {{ $.Release.Name }}
{{- end }}
{{- end }}
