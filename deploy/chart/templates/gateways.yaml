{{- $v := .Values }}{{ $g := $v.gateways }}{{ $part := list . "gateway" }}{{ $name := print .Release.Name "-gateway" }}
{{- $acme := and $v.acme.directory $g.shared.name (not $g.tlsSecretName) }}
{{- if gt (int $g.replicas) 0 -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "steadycast.labels" $part | nindent 4 }}
spec:
  replicas: {{ $g.replicas }}
  {{- include "steadycast.set" $part | nindent 2 }}
  template:
    metadata:
      labels: {{- include "steadycast.labels" $part | nindent 8 }}
      annotations: {{ merge (dict "checksum/roots" (sha256sum $v.trustedRoots)) $g.podAnnotations | toJson }}
    spec:
      {{- include "steadycast.pod" $part | nindent 6 }}
      # After its drain, a gateway has a minute to finish its recordings.
      terminationGracePeriodSeconds: {{ add (include "steadycast.notice" .) $g.drainSeconds 60 }}
      containers:
        - {{- include "steadycast.container" $part | nindent 10 }}
          command: [steadycast]
          args:
            {{- include "steadycast.gatewayArgs" $part | nindent 12 }}
            - --transcode-peers={{ .Release.Name }}-transcoding:7935
            - --drain-for={{ int $g.drainSeconds }}s
            {{- if $g.tlsSecretName }}
            - --tls-cert=/etc/steadycast-tls/tls.crt
            - --tls-key=/etc/steadycast-tls/tls.key
            {{- else if $acme }}
            - {{ print "--acme=" $v.acme.directory | quote }}
            - --acme-names={{ $g.shared.name }}
            - --acme-listen=:8080
            {{- with $v.acme.email }}
            - {{ print "--acme-email=" . | quote }}
            {{- end }}
            {{- end }}
            {{- if $g.telemetry }}
            - --telemetry=:8443
            {{- end }}
            {{- with $v.store }}
            - --record=/state/recordings
            - {{ print "--store=" . | quote }}
            {{- end }}
          ports:
            - {name: rtmp, containerPort: 1935}
            - {name: srt, containerPort: 9000, protocol: UDP}
            - {name: acme, containerPort: 8080}
            - {name: telemetry, containerPort: 8443}
            - {name: transcode, containerPort: 7935}
            - {name: admin, containerPort: 9189}
          {{- include "steadycast.gatewayReadiness" . | nindent 10 }}
          volumeMounts:
            - {name: state, mountPath: /state}
            {{- include "steadycast.gatewayMounts" . | nindent 12 }}
            {{- if $g.tlsSecretName }}
            - {name: tls, mountPath: /etc/steadycast-tls, readOnly: true}
            {{- end }}
      volumes:
        {{- include "steadycast.gatewayVolumes" . | nindent 8 }}
        {{- with $g.tlsSecretName }}
        - {name: tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
---
{{ include "steadycast.loadBalancer" (list . "gateway" (print $name "s") $g.shared) }}
  selector: {{- include "steadycast.selector" $part | nindent 4 }}
  ports:
    - {name: rtmp, port: 1935, targetPort: rtmp}
    - {name: srt, port: 9000, targetPort: srt, protocol: UDP}
    {{- if $acme }}
    - {name: acme, port: 80, targetPort: acme}
    {{- end }}
    {{- if $g.telemetry }}
    - {name: telemetry, port: 443, targetPort: telemetry}
    {{- end }}
---
# Each address of this name is a gateway that may transcode for the others. Their own link says when one is full or draining.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-transcoding
  labels: {{- include "steadycast.labels" $part | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "steadycast.anyGateway" . | nindent 4 }}
  ports:
    - {name: transcode, port: 7935, targetPort: transcode}
---
{{ include "steadycast.companions" $part }}
{{- end }}
