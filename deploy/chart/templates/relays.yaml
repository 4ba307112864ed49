{{- $v := .Values }}{{ $part := list . "relay" }}{{ $name := print .Release.Name "-relay" -}}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- include "steadycast.labels" $part | nindent 4 }}
data:
  steadycast.pub: {{ quote $v.publicKeys }}
  groups.yaml: {{ ternary $v.signIn.groups (toYaml ($v.signIn.groups | default dict)) (kindIs "string" $v.signIn.groups) | quote }}
  roots.pem: {{ quote $v.trustedRoots }}
  {{- include "steadycast.relaySettings" . | trim | nindent 2 }}
---
# One set for all zones, since separate ones would be upgraded at the same moment.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "steadycast.labels" $part | nindent 4 }}
spec:
  replicas: {{ len $v.relays.list }}
  {{- include "steadycast.set" $part | nindent 2 }}
  template:
    metadata:
      labels: {{- include "steadycast.labels" $part | nindent 8 }}
      {{- /* Keys and groups are left out of the checksum, since a relay follows their files. */}}
      annotations: {{ merge (dict "checksum/settings" (print (include "steadycast.relaySettings" .) $v.trustedRoots | sha256sum)) $v.relays.podAnnotations | toJson }}
    spec:
      {{- include "steadycast.pod" $part | nindent 6 }}
      # A drain takes up to 25 s, handing on the history 3 s, and the last save 6 s.
      terminationGracePeriodSeconds: {{ add (include "steadycast.notice" .) 40 }}
      containers:
        - {{- include "steadycast.container" $part | nindent 10 }}
          command: [/steadycast]
          args: [relay, "--config=/etc/steadycast/$(POD_NAME).yaml"]
          ports:
            - {name: https, containerPort: 8443}
            - {name: acme, containerPort: 8080}
            - {name: video-udp, containerPort: 8189, protocol: UDP}
            - {name: video-tcp, containerPort: 8189}
            - {name: admin, containerPort: 9189}
          readinessProbe:
            httpGet: {path: /readyz, port: admin}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: settings, mountPath: /etc/steadycast, readOnly: true}
            {{- if $v.relays.tlsSecretName }}
            - {name: tls, mountPath: /etc/steadycast-tls, readOnly: true}
            {{- end }}
      volumes:
        - {name: settings, configMap: {name: {{ $name }}}}
        {{- with $v.relays.tlsSecretName }}
        - {name: tls, secret: {secretName: {{ quote . }}}}
        {{- end }}
{{- range $i, $relay := $v.relays.list }}
---
{{ include "steadycast.loadBalancer" (list $ "relay" (print $name "-" $i) $relay) }}
  # A relay must be reached before it is ready, by its peers and by the authority, and while it drains, by its viewers.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ $name }}-{{ $i }}}
  ports:
    - {name: https, port: 443, targetPort: https}
    - {name: video-udp, port: 8189, targetPort: video-udp, protocol: UDP}
    - {name: video-tcp, port: 8189, targetPort: video-tcp}
    {{- if not $v.relays.tlsSecretName }}
    - {name: acme, port: 80, targetPort: acme}
    {{- end }}
{{- end }}
{{- with $v.relays.shared }}
---
{{ include "steadycast.loadBalancer" (list $ "relay" (print $name "s") .) }}
  selector: {{- include "steadycast.selector" $part | nindent 4 }}
  ports:
    - {name: https, port: 443, targetPort: https}
    {{- if not $v.relays.tlsSecretName }}
    - {name: acme, port: 80, targetPort: acme}
    {{- end }}
{{- end }}
---
{{ include "steadycast.companions" $part }}
