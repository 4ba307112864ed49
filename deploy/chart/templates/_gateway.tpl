{{- /* What gateways and transcoders have in common. */ -}}

{{- define "steadycast.gatewayArgs" -}}
- gateway
- --name=$(POD_NAME)
- --relay={{ include "steadycast.relayURLs" (first .) }}
- --token-file=/etc/steadycast-token/token
- --admin=:9189
- --transcode-listen=:7935
{{- range $flag, $value := (get (first .).Values (print (last .) "s")).flags }}
- {{ print "--" $flag "=" (kindIs "slice" $value | ternary $value (list $value) | join ",") | quote }}
{{- end }}
{{- end }}

{{- define "steadycast.gatewayReadiness" -}}
# Not /readyz, which fails while a gateway is full or draining: kube-proxy would then cut the SRT pilots that it has.
readinessProbe:
  httpGet: {path: /healthz, port: admin}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 5
{{- end }}

{{- define "steadycast.gatewayMounts" -}}
- {name: tmp, mountPath: /tmp}
- {name: token, mountPath: /etc/steadycast-token, readOnly: true}
- {name: roots, mountPath: /etc/steadycast, readOnly: true}
{{- end }}

{{- define "steadycast.gatewayVolumes" -}}
- {name: tmp, emptyDir: {}}
- {name: token, secret: {secretName: {{ quote .Values.gateways.secretName }}, items: [{key: STEADYCAST_TOKEN, path: token}]}}
- {name: roots, configMap: {name: {{ .Release.Name }}-relay, items: [{key: roots.pem, path: roots.pem}]}}
{{- end }}
