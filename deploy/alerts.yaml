# Prometheus rules, for relays scraped on their --admin port by a job named steadycast, and gateways by one named steadycast-gateway.
# docs/guides/troubleshooting.md says what to do about each.
groups:
  - name: steadycast
    rules:
      - alert: RelayDown
        expr: up{job="steadycast"} == 0 or time() - steadycast_sample_timestamp_seconds > 120
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down, or its loop is stuck. Its clients have moved."}

      - alert: RelayIsolated
        expr: steadycast_isolated == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} hears no other relay."}

      - alert: RelayImpaired
        expr: max_over_time(steadycast_impaired[10m]) == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found a fault of its own ({{ $labels.cause }}), and hands its clients on. Its log says what to check."}

      - alert: MemberSilent
        expr: steadycast_silent_members > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not hear some relay, so its answers are incomplete. Mend the network, or start or remove that relay."}

      - alert: PeerUnreachable
        expr: steadycast_unreachable_peers > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} hears a relay that does not answer at its URL, as when a proxy has died. Its log names that relay."}

      - alert: BusDown
        expr: steadycast_bus_connected == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot reach NATS. Video goes on, but a new relay can join only by --peers."}

      - alert: NoDirectSession
        expr: steadycast_direct_peers < steadycast_peers
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} hears some relay only through NATS. Check that each reaches the other's URL and UDP port."}

      - alert: FileBroken
        expr: steadycast_broken_files > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot use its key or certificate file. A key that was removed from it still works."}

      - alert: StateUnsaved
        expr: steadycast_state_unsaved > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write its state directory, so it has revocations only in memory."}

      - alert: CertificateFailing
        expr: steadycast_certificate_failing > 0 or steadycast_gateway_certificate_failing > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot get a certificate that is due, or cannot save it. Its log says why."}

      - alert: CertificateEnding
        expr: (steadycast_certificate_expiry_timestamp_seconds > 0 or steadycast_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 6 * 3600
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "The certificate of {{ $labels.instance }} ends within six hours, and has not been renewed."}

      - alert: AwaitingRevocations
        expr: steadycast_revocations_awaited > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} admits nobody until it has learnt what is revoked. Its log says whom it waits for."}

      - alert: NoKeys
        expr: steadycast_keys == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has an empty key file, and admits nobody."}

      - alert: RelayShortOfCPU
        expr: rate(steadycast_loop_busy_seconds_total[2m]) > 0.7
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} could not take on a dead neighbour's viewers."}

      - alert: NoRoomForAFailure
        # A relay that is not ready seats nobody. Nor does an edge's, which has an edge token, seat any of the cluster's viewers.
        # The second half is for a Prometheus that watches only an edge.
        expr: >
          sum(steadycast_viewers unless on (job, instance) steadycast_edge_token_expiry_timestamp_seconds != 0)
          > sum(steadycast_capacity_viewers * steadycast_ready unless steadycast_edge_token_expiry_timestamp_seconds != 0)
          - max(steadycast_capacity_viewers * steadycast_ready unless steadycast_edge_token_expiry_timestamp_seconds != 0)
          and count(steadycast_ready unless steadycast_edge_token_expiry_timestamp_seconds != 0) > 1
          or sum(steadycast_viewers) > sum(steadycast_capacity_viewers * steadycast_ready) - max(steadycast_capacity_viewers * steadycast_ready)
          and count(steadycast_ready) > 1 unless count(steadycast_edge_token_expiry_timestamp_seconds == 0)
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "If one relay fails, the rest cannot seat its viewers. Add a relay."}

      - alert: NoRoomForAZone
        expr: max by (zone) (steadycast_zone_loss_unseated_viewers) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "If zone {{ $labels.zone }} fails, {{ $value }} of its viewers find no seat. Add relays to the other zones."}

      - alert: NoCPUForAZone
        expr: max by (zone) (steadycast_zone_loss_cores_short) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "If zone {{ $labels.zone }} fails, the others lack {{ $value }} cores for its video, and viewers lose layers. Add relays to the other zones."}

      - alert: RelayLinkFull
        expr: steadycast_pulls{state="shedding"} > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no room to send other relays all layers of {{ $value }} cameras. /cluster names the link."}

      - alert: EdgeOutOfTouch
        expr: steadycast_upstream_down == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The cluster does not hear the edge's relay {{ $labels.instance }}. Its log says whether the link or the token is why."}

      - alert: EdgeTokenExpiring
        expr: (steadycast_edge_token_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The token of the edge's relay {{ $labels.instance }} has under a week left. Replace its --edge-token file."}

      - alert: OffersRefused
        expr: sum(rate(steadycast_offers_total{answer="refused"}[5m])) > 0.1 * sum(rate(steadycast_offers_total[5m]))
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Over a tenth of offers find a relay full or behind."}

      - alert: HandshakesFail
        # Our own clients change to a WebSocket before a handshake counts as failed.
        expr: >
          rate(steadycast_failed_handshakes_total[10m]) / ignoring(answer) rate(steadycast_offers_total{answer="admitted"}[10m]) > 0.5
          or steadycast_websocket_clients >= 5 and steadycast_port_clients == 0
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "Most clients of {{ $labels.instance }} never connect to its port for video. Check --advertise and the firewall."}

      - alert: ViewersWithoutPicture
        # Those whose link has died soon lose their seats. They show as viewers who fell silent, and have not turned up elsewhere.
        expr: >
          sum(steadycast_viewers{layer="none"}) > 0.05 * sum(steadycast_viewers) and sum(steadycast_viewers{layer="none"}) >= 5
          or sum(increase(steadycast_silenced_viewers_total[15m])) > 0.05 * sum(steadycast_viewers offset 15m) >= 5
          and sum(steadycast_viewers offset 15m) - sum(steadycast_viewers) > 0.05 * sum(steadycast_viewers offset 15m) >= 5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 5% of viewers have no video. The cluster page says who, and why, unless their link has died."}

  - name: steadycast-gateway
    rules:
      - alert: GatewayDown
        expr: up{job="steadycast-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The gateway {{ $labels.instance }} is down or paused. Its pilots are neither shown nor recorded until they call another."}

      - alert: GatewayCutOff
        expr: steadycast_gateway_pilots_cut_off > 0 or steadycast_gateway_relay_silence_seconds > 30 or (steadycast_gateway_token_expiry_timestamp_seconds > 0) < time()
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The gateway {{ $labels.instance }} reaches no relay, or its token is refused. Its log says which."}

      - alert: GatewayTokenExpiring
        expr: (steadycast_gateway_token_expiry_timestamp_seconds > 0) - time() < 7 * 86400
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The token of the gateway {{ $labels.instance }} has under a week left. Replace its --token-file."}

      - alert: GatewayFull
        expr: steadycast_gateway_state{state="full"} == 1 or ignoring(state) rate(steadycast_gateway_denials_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The gateway {{ $labels.instance }} refuses new pilots, or lacks the cores for a layer that is wanted. Add a gateway."}

      - alert: NoGatewayReady
        expr: sum(steadycast_gateway_state{state="ready"} unless ignoring(state) steadycast_gateway_takes_pilots == 0) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Every gateway is full, draining or cut off, so a new pilot cannot be shown."}

      - alert: GatewayProcessStuck
        expr: steadycast_gateway_process_silence_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "An older process of the gateway {{ $labels.instance }} is paused or stuck, and may hold up uploads. Wake it, or kill it."}

      - alert: TranscodingPeerFailing
        expr: steadycast_gateway_transcode_peers_failing > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The gateway {{ $labels.instance }} cannot use one of its --transcode-peers. Its log says why."}

      - alert: RecordingUnsaved
        expr: steadycast_gateway_recording_unsaved_seconds > 15
        labels: {severity: critical}
        annotations: {summary: "The disk of the gateway {{ $labels.instance }} is full, stalled or missing. Video waits in memory, for a few minutes at most."}

      - alert: RecordingLost
        expr: time() - (steadycast_gateway_recording_loss_timestamp_seconds > 0) < 900
        labels: {severity: critical}
        annotations: {summary: "The gateway {{ $labels.instance }} has failed to record frames that reached it. Its log says whose, and why."}

      - alert: RecordingDiskLow
        # With a store, a gateway deletes pieces only once its disk is nearly full, so a low disk is trouble only if the store lacks some.
        expr: >
          steadycast_gateway_recording_disk_free_ratio < 0.1
          and on (job, instance) (steadycast_gateway_recording_uploads == 0 or steadycast_gateway_recording_unsent_seconds > 120)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of the gateway {{ $labels.instance }} is nine tenths full, of video that it may not delete."}

      - alert: RecordingUnsent
        expr: steadycast_gateway_recording_unsent_seconds > 600
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over ten minutes of a camera's video is only on the disk of the gateway {{ $labels.instance }}. Its log says what the store answers."}
