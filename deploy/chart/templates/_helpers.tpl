{{- /* Most of these take (list $ PART), where PART is "relay", "gateway" or "transcoder". */ -}}

{{- define "steadycast.selector" -}}
app.kubernetes.io/name: {{ eq (last .) "relay" | ternary "steadycast" "steadycast-gateway" }}
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- /* Gateways and transcoders together. */ -}}
{{- define "steadycast.anyGateway" -}}
app.kubernetes.io/name: steadycast-gateway
app.kubernetes.io/instance: {{ quote .Release.Name }}
{{- end }}

{{- define "steadycast.labels" -}}
{{ include "steadycast.selector" . }}
app.kubernetes.io/managed-by: {{ (first .).Release.Service }}
{{- end }}

{{- define "steadycast.relayURLs" -}}
{{ range $i, $relay := .Values.relays.list }}{{ if $i }},{{ end }}https://{{ $relay.name }}{{ end }}
{{- end }}

{{- /* A StatefulSet's spec, as far as its pod's containers. */ -}}
{{- define "steadycast.set" -}}
{{- $root := first . }}{{ $values := get $root.Values (print (last .) "s") -}}
serviceName: {{ $root.Release.Name }}-{{ last . }}
# All start together, since a new cluster's relays wait for each other. An upgrade still replaces one at a time.
podManagementPolicy: Parallel
# Time for the load balancers to find a new pod, and for clients to stand by on it, before the next one stops.
minReadySeconds: 30
selector:
  matchLabels: {{- include "steadycast.selector" . | nindent 4 }}
volumeClaimTemplates:
  - metadata: {name: state}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: {{ quote $values.storage.size }}}}
      {{- with $values.storage.className }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{- define "steadycast.pod" -}}
{{- $root := first . }}{{ $values := get $root.Values (print (last .) "s") -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65534
  runAsGroup: 65534
  fsGroup: 65534
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
topologySpreadConstraints:
  {{- if not $root.Values.zone }}
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: DoNotSchedule
    nodeTaintsPolicy: Honor
    labelSelector:
      matchLabels: {{- include "steadycast.selector" . | nindent 8 }}
  {{- end }}
  - topologyKey: kubernetes.io/hostname
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "steadycast.selector" . | nindent 8 }}
{{- with $root.Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- with $values.nodeSelector }}
nodeSelector: {{ toJson . }}
{{- end }}
{{- with $values.tolerations }}
tolerations: {{ toJson . }}
{{- end }}
{{- end }}

{{- /* Seconds from a pod's deletion to its SIGTERM, in which the shared name stops leading to it. */ -}}
{{- define "steadycast.notice" }}10{{ end }}

{{- define "steadycast.container" -}}
{{- $root := first . }}{{ $values := get $root.Values (print (last .) "s") -}}
{{- $program := eq (last .) "relay" | ternary "relay" "gateway" -}}
name: {{ last . }}
image: {{ get $root.Values.image $program | quote }}
envFrom:
  - secretRef: {name: {{ (get $root.Values (print $program "s")).secretName | quote }}}
env:
  - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  {{- if $root.Values.zone }}
  - {name: STEADYCAST_ZONE, value: {{ quote $root.Values.zone }}}
  {{- else }}
  - {name: NODE_REGION, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/region']"}}}
  - {name: NODE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
  - {name: STEADYCAST_ZONE, value: "$(NODE_REGION)/$(NODE_ZONE)"}
  {{- end }}
  - {name: XDG_STATE_HOME, value: /state}
  - {name: XDG_CACHE_HOME, value: /state/cache}
  {{- if eq (last .) "transcoder" }}
  # It has the gateways' Secret, and asks no authority.
  - {name: STEADYCAST_ACME_EAB, value: ""}
  {{- end }}
  {{- if $root.Values.trustedRoots }}
  - {name: SSL_CERT_FILE, value: /etc/steadycast/roots.pem}
  {{- end }}
resources:
  requests: {cpu: {{ $values.cores }}, memory: {{ quote $values.memory }}}
  limits: {cpu: {{ $values.cores }}, memory: {{ quote $values.memory }}}
livenessProbe:
  httpGet: {path: /healthz, port: admin}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
lifecycle:
  preStop: {sleep: {seconds: {{ include "steadycast.notice" . }}}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- /* The start of a Service, for (list $ PART NAME PLACE), where PLACE may have an address and annotations. */ -}}
{{- define "steadycast.loadBalancer" -}}
{{- $root := first . }}{{ $all := $root.Values.loadBalancers }}{{ $place := last . -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ index . 2 }}
  labels: {{- include "steadycast.labels" (slice . 0 2) | nindent 4 }}
  annotations: {{ merge (dict) ($place.annotations | default dict) $all.annotations | toJson }}
spec:
  type: LoadBalancer
  # This keeps each client's own address, by which relays group viewers and gateways slow down guessing.
  externalTrafficPolicy: Local
  {{- with $all.className }}
  loadBalancerClass: {{ quote . }}
  {{- end }}
  {{- if and $all.requestAddress $place.address }}
  loadBalancerIP: {{ quote $place.address }}
  {{- end }}
{{- end }}

{{- /* What each part has beside its pods. */ -}}
{{- define "steadycast.companions" -}}
{{- $name := print (first .).Release.Name "-" (last .) -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "steadycast.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "steadycast.selector" . | nindent 4 }}
  ports:
    - {name: admin, port: 9189, targetPort: admin}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "steadycast.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "steadycast.selector" . | nindent 6 }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
  labels: {{- include "steadycast.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "steadycast.selector" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    {{- if eq (last .) "relay" }}
    - ports: [{port: 8080}, {port: 8443}, {port: 8189}, {port: 8189, protocol: UDP}]
    {{- with get (first .).Values.relays.settings "bus-listen" }}
    - ports: [{port: {{ splitList ":" . | last }}}]
      from:
        - podSelector:
            matchLabels: {{- include "steadycast.selector" $ | nindent 14 }}
    {{- end }}
    {{- else }}
    - ports: [{port: 8080}, {port: 8443}, {port: 1935}, {port: 9000, protocol: UDP}]
    - ports: [{port: 7935}]
      from:
        - podSelector:
            matchLabels: {{- include "steadycast.anyGateway" (first .) | nindent 14 }}
    {{- end }}
    {{- if (first .).Values.monitoringNamespace }}
    - ports: [{port: 9189}]
      from:
        - namespaceSelector:
            matchLabels: {kubernetes.io/metadata.name: {{ quote (first .).Values.monitoringNamespace }}}
    {{- end }}
{{- end }}
