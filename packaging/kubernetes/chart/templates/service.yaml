# Its name resolves to every agent, which is how they find each other.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-fleet
  labels: {{- include "nearwire.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "nearwire.labels" . | nindent 4 }}
  ports:
    - name: fleet
      protocol: UDP
      port: {{ include "nearwire.fleetPort" . }}
