{{- /* values.schema.json checks each value's form. These check what is missing, and values against each other, and all are reported at once. */ -}}
{{- $v := .Values }}{{ $wrong := list }}
{{- $gateways := gt (int $v.gateways.replicas) 0 }}
{{- $gatewayTLS := or $v.gateways.tlsSecretName (and $v.acme.directory $v.gateways.shared.name) }}
{{- range $rule := list
  (list (gt (len .Release.Name) 35) "the release's name may have 35 characters at most, since each pod's is made of it")
  (list (not $v.image.relay) "image.relay is missing: build deploy/Dockerfile, push it, and give its name and tag")
  (list (and $gateways (not $v.image.gateway)) "image.gateway is missing: build deploy/Dockerfile with --target gateway, or set gateways.replicas to 0")
  (list (not (or $v.publicKeys $v.keyURLs)) "publicKeys is missing: run `steadycast token keygen`, and give --set-file publicKeys=steadycast.pub")
  (list (contains "PRIVATE KEY" $v.publicKeys) "publicKeys has a private key: give steadycast.pub, and keep steadycast.key to yourself")
  (list (contains "PRIVATE KEY" $v.trustedRoots) "trustedRoots has a private key: give only the authority's certificate")
  (list (not $v.relays.list) "relays.list is empty: give each relay as {name: relay-1.example.com, address: 203.0.113.1}")
  (list (not (or $v.acme.directory $v.relays.tlsSecretName)) "relays need certificates: give acme.directory, or relays.tlsSecretName")
  (list (and (not $v.zone) (semverCompare "<1.35.0-0" .Capabilities.KubeVersion.Version)) "before Kubernetes 1.35 a pod cannot learn its node's zone: give one for the whole site, such as zone: eu/a")
  (list (and (or $v.signIn.issuer $v.signIn.clientID $v.signIn.groups) (not (and $v.signIn.issuer $v.signIn.clientID $v.signIn.groups))) "signing in needs signIn.issuer, signIn.clientID and signIn.groups together")
  (list (and $v.relays.settings.share (not $v.store)) "relays.settings.share keeps links and findings in the store: give store")
  (list (and $gateways $v.gateways.telemetry (not $gatewayTLS)) "gateways.telemetry needs a certificate: give gateways.shared.name with acme.directory, or gateways.tlsSecretName")
  (list (and (gt (int $v.transcoders.replicas) 0) (not $gateways)) "transcoders work for gateways: set gateways.replicas above 0")
  (list (eq $v.relays.secretName $v.gateways.secretName) "gateways must not have the relays' secrets: give gateways.secretName a Secret of their own")
}}
  {{- if first $rule }}{{ $wrong = append $wrong (last $rule) }}{{ end }}
{{- end }}

{{- $seen := dict }}
{{- range $place := concat $v.relays.list (list $v.relays.shared $v.gateways.shared) }}
  {{- range compact (list $place.name $place.address) }}
    {{- if hasKey $seen . }}{{ $wrong = append $wrong (print . " is given twice: each relay, and each shared name, needs a name and an address of its own") }}{{ end }}
    {{- $_ := set $seen . true }}
  {{- end }}
{{- end }}

{{- if kindIs "map" $v.signIn.groups }}
  {{- range $name, $_ := $v.signIn.groups }}
    {{- if regexMatch "^(-?(0|[1-9][0-9]*)([.][0-9]+)?(e[-+][0-9]+)?|-?[.]inf|[.]nan|true|false)$" $name }}
      {{- $wrong = append $wrong (printf "signIn.groups has %s, which Helm may have made of another name, as it makes 7 of 007: give the groups as text, after `groups: |`" $name) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- $secrets := list "secret" "other-secret" "webhook-secret" "acme-eab" "token" }}
{{- $ours := list "config" "listen" "url" "udp" "advertise" "admin" "keys" "open" "state-dir" "peers" "zone" "store" "tls-cert" "tls-key" "acme" "acme-names" "acme-listen" "acme-email"
  "oidc-issuer" "oidc-client-id" "oidc-groups" "remove-on-stop" "rtmp" "srt" "telemetry" "name" "relay" "token-file" "record" "drain-for" "take-over" "detach" "transcode-listen" "transcode-peers" }}
{{- range $where, $given := dict "relays.settings" $v.relays.settings "gateways.flags" $v.gateways.flags "transcoders.flags" $v.transcoders.flags }}
  {{- range $key, $value := $given }}
    {{- if or (has $key $secrets) (regexMatch "://[^/,]*@" (toString $value)) }}
      {{- $wrong = append $wrong (printf "%s.%s would be stored in the clear: put it in the Secret that secretName names" $where $key) }}
    {{- else if has $key $ours }}
      {{- $wrong = append $wrong (printf "%s.%s is the chart's to set: leave it out, and see values.yaml" $where $key) }}
    {{- end }}
  {{- end }}
{{- end }}

{{- if $wrong }}{{ fail (print "\n- " (join "\n- " $wrong)) }}{{ end }}
