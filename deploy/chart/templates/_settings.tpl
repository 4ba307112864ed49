{{- /* Each relay's --config file, under its pod's name. */ -}}
{{- define "steadycast.relaySettings" -}}
{{- $v := .Values }}
{{- $all := dict "listen" ":8443" "udp" ":8189" "admin" ":9189" "state-dir" "/state/relay" "keys" $v.keyURLs }}
{{- if $v.publicKeys }}
  {{- $_ := set $all "keys" (prepend $v.keyURLs "/etc/steadycast/steadycast.pub") }}
{{- end }}
{{- if gt (len $v.relays.list) 1 }}
  {{- $_ := set $all "peers" (include "steadycast.relayURLs" . | splitList ",") }}
{{- end }}
{{- if $v.relays.tlsSecretName }}
  {{- $_ := merge $all (dict "tls-cert" "/etc/steadycast-tls/tls.crt" "tls-key" "/etc/steadycast-tls/tls.key") }}
{{- else }}
  {{- $_ := merge $all (dict "acme" $v.acme.directory "acme-listen" ":8080") }}
  {{- with $v.acme.email }}{{ $_ := set $all "acme-email" . }}{{ end }}
  {{- with $v.relays.shared.name }}{{ $_ := set $all "acme-names" (list .) }}{{ end }}
{{- end }}
{{- with $v.store }}{{ $_ := set $all "store" . }}{{ end }}
{{- if $v.signIn.issuer }}
  {{- $_ := merge $all (dict "oidc-issuer" $v.signIn.issuer "oidc-client-id" $v.signIn.clientID "oidc-groups" "/etc/steadycast/groups.yaml") }}
{{- end }}
{{- range $i, $relay := $v.relays.list }}
{{ $.Release.Name }}-relay-{{ $i }}.yaml: |
  {{- merge (dict "url" (print "https://" $relay.name) "advertise" (list $relay.address)) $all $v.relays.settings | toYaml | nindent 2 }}
{{- end }}
{{- end }}
