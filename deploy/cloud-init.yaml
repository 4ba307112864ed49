#cloud-config
# A whole site on Debian or Ubuntu machines: see docs/guides/whole-site.md.
# Fill in the files below, and give the result to every machine as its user data.
# Any program on a machine may be able to read its user data, so leave the relays' secrets out of the gateways' copy.

packages: [ca-certificates, curl]

write_files:
  # Each machine takes the row whose name begins with its own host name.
  # Gateways of one zone share their transcoding. The role "transcoder" is a gateway that does only that.
  - path: /etc/steadycast/machines
    content: |
      # NAME IN DNS            ROLE     ZONE  PUBLIC ADDRESS
      relay-1.example.com      relay    eu/a  203.0.113.1
      relay-2.example.com      relay    eu/b  203.0.113.2
      relay-3.example.com      relay    eu/c  203.0.113.3
      gateway-1.example.com    gateway  eu/a  203.0.113.21
      gateway-2.example.com    gateway  eu/b  203.0.113.22

  - path: /etc/steadycast/site
    content: |
      # Where you have put a package of `make release`, and its line of SHA256SUMS.
      RELEASE_URL=
      RELEASE_SHA256=
      # Your authority's directory. By giving it, you accept its terms.
      ACME=
      # Names that lead to any relay and to any gateway. Either may be empty.
      RELAYS_NAME=video.example.com
      GATEWAYS_NAME=gateway.example.com
      # Only if you cannot choose host names: this machine's row, such as relay-1.
      MACHINE=

  ### For relays

  - path: /etc/steadycast/steadycast.pub
    content: |
      # Here goes the public key from `steadycast token keygen`.

  - path: /etc/steadycast/environment
    permissions: "0600"
    content: |
      STEADYCAST_SECRET=
      #AWS_ACCESS_KEY_ID=
      #AWS_SECRET_ACCESS_KEY=

  # Any key of deploy/steadycast.yaml. The name, address, zone, peers and ACME are set from the files above.
  - path: /etc/steadycast/steadycast.yaml
    content: |
      listen: ":443"
      admin: 127.0.0.1:9189
      keys: /etc/steadycast/steadycast.pub
      #store: https://s3.example.com/video
      #oidc-issuer: https://login.example.com
      #oidc-client-id: steadycast-pages
      #oidc-groups: /etc/steadycast/groups.yaml

  - path: /etc/steadycast/groups.yaml
    content: |
      #inspectors: {watch: [drone-*], recordings: 720h}

  ### For gateways

  - path: /etc/steadycast/gateway.token
    permissions: "0600"
    content: |
      # Replace this line with the gateways' token.

  - path: /etc/steadycast/gateway.env
    permissions: "0600"
    content: |
      STEADYCAST_GATEWAY_SECRET=
      FLAGS=--admin 127.0.0.1:9101
      # To record, use these instead:
      #FLAGS=--admin 127.0.0.1:9101 --record /var/lib/steadycast-gateway --store https://s3.example.com/video
      #AWS_ACCESS_KEY_ID=
      #AWS_SECRET_ACCESS_KEY=

  ### Nothing below needs a change

  - path: /etc/sysctl.d/60-steadycast.conf
    content: |
      net.core.rmem_max = 16777216
      net.core.wmem_max = 16777216

  - path: /usr/local/sbin/steadycast-setup
    permissions: "0755"
    content: |
      #!/bin/bash
      # Installs the release that /etc/steadycast/site names, and starts this machine's relay or gateway.
      # Run it again after a change: a relay drains and restarts, and a gateway keeps its pilots.
      set -euo pipefail
      cd /etc/steadycast
      fail() { echo "steadycast-setup: $*" >&2; exit 1; }
      # A value with no quotes is given some, since it may have spaces or an &.
      # shellcheck source=/dev/null
      . <(sed -E 's/\r$//; s/^(\w+)=([^"'\''#[:space:]]([^"'\''#]*[^"'\''#[:space:]])?)(\s+#.*)?\s*$/\1="\2"/' site)

      me=${MACHINE:-$(uname -n)} relays='' role='' helpers=() flags=''
      while read -r row_name row_role row_zone row_address; do
        [[ $row_name =~ ^[a-z0-9.-]+$ && $row_role =~ ^(relay|gateway|transcoder)$ && $row_zone == ?*/?* && $row_address =~ ^[0-9a-fA-F.:]+$ ]] ||
          fail "$PWD/machines: write the row of $row_name as NAME relay|gateway|transcoder REGION/ZONE ADDRESS"
        if [[ $row_role == relay ]]; then relays+=${relays:+,}https://$row_name; else helpers+=("$row_zone $row_name"); fi
        if [[ ${row_name%%.*} == "${me%%.*}" ]]; then
          [[ ! $role ]] || fail "$PWD/machines: two names begin with ${me%%.*}"
          name=$row_name role=$row_role zone=$row_zone address=$row_address
        fi
      done < <(grep -Ev '^\s*(#|$)' machines)
      [[ $role ]] || fail "$PWD/machines has no row for $me; change the host name, or set MACHINE in $PWD/site"
      [[ $relays ]] || fail "$PWD/machines has no relay"
      [[ $RELEASE_URL && $RELEASE_SHA256 ]] || fail "set RELEASE_URL and RELEASE_SHA256 in $PWD/site"

      settings=("ZONE=$zone")
      if [[ $role == relay ]]; then
        unit=steadycast names=$RELAYS_NAME others=(gateway.env gateway.token)
        grep -q '^STEADYCAST_SECRET=.' environment || fail "set STEADYCAST_SECRET in $PWD/environment, from: steadycast token secret"
        grep -Eq '^\s*[^#[:space:]]' steadycast.pub || fail "put your public key in $PWD/steadycast.pub"
        [[ $ACME ]] || grep -q '^tls-cert:' steadycast.yaml || fail "set ACME in $PWD/site, or tls-cert in $PWD/steadycast.yaml"
        settings+=("URL=https://$name" "ADVERTISE=$address")
        [[ $relays != *,* ]] || settings+=("PEERS=$relays")
      else
        unit=steadycast-gateway names=$name${GATEWAYS_NAME:+,$GATEWAYS_NAME} others=(environment)
        grep -q '^STEADYCAST_GATEWAY_SECRET=.' gateway.env || fail "set STEADYCAST_GATEWAY_SECRET in $PWD/gateway.env, from: steadycast token secret"
        [[ $(<gateway.token) =~ ^[[:alnum:]._-]+$ ]] || fail "put the gateways' token, and nothing else, in $PWD/gateway.token"
        settings+=("RELAY=$relays")
        for helper in "${helpers[@]}"; do
          [[ $helper != "$zone "* || $helper == "$zone $name" ]] || flags+=" --transcode-peers=${helper#* }:7935"
        done
        [[ $role == gateway ]] || flags=' --rtmp= --srt=' ACME=''
        flags+=${flags:+ --transcode-listen=:7935}
      fi
      [[ ! $ACME ]] || settings+=("ACME=$ACME" ${names:+"ACME_NAMES=$names"})
      rm -f "${others[@]}"

      release=$(mktemp -d -p /usr/local/bin) # /tmp may not let a program run
      trap 'rm -r "$release"' EXIT
      curl --fail --silent --show-error --location --retry 8 --retry-connrefused --output "$release/package" "$RELEASE_URL"
      sha256sum --check --status <<<"${RELEASE_SHA256%% *}  $release/package" || fail "the release's SHA-256 is not RELEASE_SHA256, so nothing was installed"
      tar -xzf "$release/package" -C "$release" --no-same-owner steadycast "deploy/$unit.service"
      "$release/steadycast" --version || fail "the release does not run here; this machine is $(uname -m)"

      id steadycast &>/dev/null || useradd --system --user-group steadycast
      if [[ $role != relay ]]; then
        command -v ffmpeg >/dev/null || DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=300 install -qy --no-install-recommends ffmpeg
        chgrp steadycast gateway.token
        chmod 640 gateway.token
      fi
      chmod 755 "$release/steadycast"
      mv "$release/steadycast" /usr/local/bin/
      install -D -m 644 -t /etc/systemd/system "$release/deploy/$unit.service"
      mkdir -p "/etc/systemd/system/$unit.service.d"
      {
        echo '[Service]'
        printf 'Environment=STEADYCAST_%s\n' "${settings[@]//%/%%}"
        echo AmbientCapabilities=CAP_NET_BIND_SERVICE
        # An empty line of each kind takes back the unit's own command.
        [[ ! $flags ]] || sed -En "s/^(ExecStart|ExecReload)=.*/\1=\n&$flags/p" "/etc/systemd/system/$unit.service"
      } >"/etc/systemd/system/$unit.service.d/site.conf"
      sysctl --quiet --load /etc/sysctl.d/60-steadycast.conf
      systemctl daemon-reload
      systemctl enable "$unit"
      systemctl reload-or-restart "$unit"
      run=$(systemctl show --property InvocationID "$unit")
      sleep 10
      if ! systemctl --quiet is-active "$unit" || [[ $(systemctl show --property InvocationID "$unit") != "$run" ]]; then
        fail "$unit does not stay up: $(journalctl --unit "$unit" --output cat | grep '^steadycast:' | tail -n 1)"
      fi

runcmd:
  - [/usr/local/sbin/steadycast-setup]
