{{- $v := .Values }}{{ $part := list . "transcoder" }}
{{- if gt (int $v.transcoders.replicas) 0 -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-transcoder
  labels: {{- include "steadycast.labels" $part | nindent 4 }}
spec:
  replicas: {{ $v.transcoders.replicas }}
  # A new one is there to take the cameras before an old one drains.
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "steadycast.selector" $part | nindent 6 }}
  template:
    metadata:
      labels: {{- include "steadycast.labels" $part | nindent 8 }}
      annotations: {{ merge (dict "checksum/roots" (sha256sum $v.trustedRoots)) $v.transcoders.podAnnotations | toJson }}
    spec:
      {{- include "steadycast.pod" $part | nindent 6 }}
      # A drain takes a few seconds, and at most a minute.
      terminationGracePeriodSeconds: {{ add (include "steadycast.notice" .) 70 }}
      containers:
        - {{- include "steadycast.container" $part | nindent 10 }}
          command: [steadycast]
          args:
            {{- include "steadycast.gatewayArgs" $part | nindent 12 }}
            - --rtmp=
            - --srt=
          ports:
            - {name: transcode, containerPort: 7935}
            - {name: admin, containerPort: 9189}
          {{- include "steadycast.gatewayReadiness" . | nindent 10 }}
          volumeMounts: {{- include "steadycast.gatewayMounts" . | nindent 12 }}
      volumes: {{- include "steadycast.gatewayVolumes" . | nindent 8 }}
---
{{ include "steadycast.companions" $part }}
{{- end }}
