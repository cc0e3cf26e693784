apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "nearwire.labels" . | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "nearwire.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "nearwire.labels" . | nindent 8 }}
      annotations: {kubectl.kubernetes.io/default-container: agent}
    spec:
      # The agent enters pods' network namespaces, and reads their processes' descriptors.
      hostNetwork: true
      hostPID: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      {{- if .Values.namespaceLabels }}
      serviceAccountName: {{ .Release.Name }}
      {{- end }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      nodeSelector: {{- toYaml .Values.nodeSelector | nindent 8 }}
      tolerations: {{- toYaml .Values.tolerations | nindent 8 }}
      imagePullSecrets: {{- toYaml .Values.image.pullSecrets | nindent 8 }}
      initContainers:
        - name: install
          {{- include "nearwire.image" . | nindent 10 }}
          command: [sh, -c, {{ .Files.Get "files/install-on-node" | quote }}]
          securityContext:
            privileged: true
          volumeMounts:
            - {name: files, mountPath: /node}
        {{- if .Values.node.backstop }}
        - name: backstop
          {{- include "nearwire.image" . | nindent 10 }}
          # Where the hook cannot be had, the agent runs without it.
          command: [sh, -c, "nearwire backstop attach || true"]
          securityContext:
            privileged: true
          volumeMounts:
            - {name: state, mountPath: /run/nearwire}
            - {name: bpf, mountPath: /sys/fs/bpf}
        {{- end }}
        {{- if .Values.node.configureContainerd }}
        - name: configure-containerd
          {{- include "nearwire.image" . | nindent 10 }}
          command: [nsenter, --target=1, --mount, --, sh, -c, {{ .Files.Get "files/configure-containerd" | quote }}]
          args:
            - configure-containerd
            - {{ .Values.node.containerdConfig | quote }}
            - {{ printf "%s/bin/nearwire-runc" .Values.node.folder | quote }}
            - {{ .Values.node.restartContainerd | quote }}
          securityContext:
            privileged: true
        {{- end }}
      containers:
        - name: agent
          {{- include "nearwire.image" . | nindent 10 }}
          args:
            - agent
            - --name=$(NODE_NAME)
            - --set=fleet.listen=[$(NODE_ADDRESS)]:{{ include "nearwire.fleetPort" . }}
            - --set=fleet.peers={{ .Release.Name }}-fleet.{{ .Release.Namespace }}.svc
            - --set=fleet.key_file=/etc/nearwire/fleet/key
            - --set=cgroup=/sys/fs/cgroup
            {{- with .Values.metricsPort }}
            - --set=metrics.listen=:{{ . }}
            {{- end }}
            {{- include "nearwire.settings" (dict "prefix" "" "settings" .Values.settings) | indent 12 }}
          env:
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: NODE_ADDRESS
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
          {{- with .Values.metricsPort }}
          ports:
            - {name: metrics, containerPort: {{ . }}}
          {{- end }}
          readinessProbe:
            exec:
              command: [nearwire, vm, list]
            timeoutSeconds: 6
          resources: {{- toYaml .Values.resources | nindent 12 }}
          securityContext:
            privileged: true
          volumeMounts:
            - {name: state, mountPath: /run/nearwire}
            # After a reboot, pods start before the agent, and must still find containers.by_default.
            - {name: lasting, mountPath: /var/lib/nearwire}
            - {name: key, mountPath: /etc/nearwire/fleet, readOnly: true}
            # The agent keeps a pod's rings well under the pod's memory limit, and attaches its programs here.
            - {name: cgroups, mountPath: /sys/fs/cgroup, readOnly: true}
            # For pods that the CNI plugin registers, which names their namespaces by these files.
            - {name: namespaces, mountPath: /run/netns, mountPropagation: HostToContainer}
            {{- if .Values.node.backstop }}
            - {name: bpf, mountPath: /sys/fs/bpf}
            {{- end }}
        {{- if .Values.namespaceLabels }}
        - name: follow-labels
          {{- include "nearwire.image" . | nindent 10 }}
          command: [bash, -c, {{ .Files.Get "files/follow-labels" | quote }}]
          resources:
            requests: {cpu: 1m, memory: 16Mi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: state, mountPath: /run/nearwire}
            - {name: account, mountPath: /var/run/secrets/nearwire, readOnly: true}
        {{- end }}
      volumes:
        {{- if .Values.namespaceLabels }}
        - name: account
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
        {{- end }}
        {{- if .Values.node.backstop }}
        - name: bpf
          hostPath: {path: /sys/fs/bpf, type: Directory}
        {{- end }}
        - name: files
          hostPath: {path: {{ .Values.node.folder | quote }}, type: DirectoryOrCreate}
        - name: state
          hostPath: {path: /run/nearwire, type: DirectoryOrCreate}
        - name: lasting
          hostPath: {path: /var/lib/nearwire, type: DirectoryOrCreate}
        - name: namespaces
          hostPath: {path: /run/netns, type: DirectoryOrCreate}
        - name: cgroups
          hostPath: {path: /sys/fs/cgroup, type: Directory}
        - name: key
          secret:
            secretName: {{ .Values.fleet.existingSecret | default (printf "%s-fleet" .Release.Name) }}
            defaultMode: 256  # 0400
