# Each alert fires for its own trouble and no other: promtool test rules deploy/alerts_test.yaml
rule_files: [alerts.yaml]
tests:
  - name: a busy cluster that is well raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="steadycast",instance="a"}', values: 1x30}
      - {series: 'steadycast_sample_timestamp_seconds{instance="a"}', values: 0+60x30}
      - {series: 'steadycast_isolated{instance="a"}', values: 0x30}
      - {series: 'steadycast_bus_connected{instance="a"}', values: 1x30}
      - {series: 'steadycast_loop_busy_seconds_total{instance="a"}', values: 0+30x30}
      - &aReady {series: 'steadycast_ready{instance="a"}', values: 1x30}
      - &bReady {series: 'steadycast_ready{instance="b"}', values: 1x30}
      - &aSeats {series: 'steadycast_capacity_viewers{instance="a"}', values: 600x30}
      - &bSeats {series: 'steadycast_capacity_viewers{instance="b"}', values: 600x30}
      - &watching {series: 'steadycast_viewers{instance="a",layer="2"}', values: 550x30}
      - {series: 'steadycast_viewers{instance="a",layer="none"}', values: 10x30}
      - &admitted {series: 'steadycast_offers_total{instance="a",answer="admitted"}', values: 0+100x30}
      - {series: 'steadycast_offers_total{instance="a",answer="refused"}', values: 0+5x30}
      - {series: 'steadycast_failed_handshakes_total{instance="a"}', values: 0+10x30}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 25m, exp_samples: []}

  - name: one relay is gone, and another is stuck
    interval: 1m
    input_series:
      - {series: 'up{job="steadycast",instance="a"}', values: 0x30}
      - {series: 'steadycast_sample_timestamp_seconds{instance="b"}', values: 60x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="RelayDown"}', value: 2}]}

  - name: a relay lost packets, and is being tried again
    interval: 1m
    input_series:
      - {series: 'steadycast_impaired{instance="a",cause="packet_loss"}', values: 0x20 1x1 0x8}
      - {series: 'steadycast_impaired{instance="a",cause="cpu"}', values: 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="RelayImpaired"}', value: 1}]}

  - name: the cluster is split in two
    interval: 1m
    input_series:
      - {series: 'steadycast_silent_members{instance="a"}', values: 2x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="MemberSilent"}', value: 1}]}

  - name: a relay's proxy is dead
    interval: 1m
    input_series:
      - {series: 'steadycast_unreachable_peers{instance="a"}', values: 1x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="PeerUnreachable"}', value: 1}]}

  - name: NATS is away
    interval: 1m
    input_series:
      - {series: 'steadycast_isolated{instance="a"}', values: 1x30}
      - {series: 'steadycast_bus_connected{instance="a"}', values: 0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: [{labels: '{alertname="RelayIsolated"}', value: 1}, {labels: '{alertname="BusDown"}', value: 1}]

  - name: two relays hear each other only through NATS
    interval: 1m
    input_series:
      - {series: 'steadycast_peers{instance="a"}', values: 2x30}
      - {series: 'steadycast_direct_peers{instance="a"}', values: 1x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoDirectSession"}', value: 1}]}

  - name: one zone's viewers would not fit in the others
    interval: 1m
    input_series:
      - {series: 'steadycast_zone_loss_unseated_viewers{instance="a",zone="eu/a"}', values: 40x30}
      - {series: 'steadycast_zone_loss_unseated_viewers{instance="b",zone="eu/a"}', values: 42x30}
      - {series: 'steadycast_zone_loss_unseated_viewers{instance="c",zone="eu/b"}', values: 0x22 9 9 9 0x5}
      - {series: 'steadycast_zone_loss_unseated_viewers{instance="d",zone="none"}', values: 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoRoomForAZone"}', value: 1}]}
    alert_rule_test:
      - alertname: NoRoomForAZone
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, zone: eu/a}
            exp_annotations: {summary: "If zone eu/a fails, 42 of its viewers find no seat. Add relays to the other zones."}

  - name: one zone's video would take more CPU than the others have left
    interval: 1m
    input_series:
      - {series: 'steadycast_zone_loss_cores_short{instance="a",zone="eu/a"}', values: 1.5x30}
      - {series: 'steadycast_zone_loss_cores_short{instance="b",zone="eu/b"}', values: 0x22 2 2 2 0x5}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoCPUForAZone"}', value: 1}]}
    alert_rule_test:
      - alertname: NoCPUForAZone
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: critical, zone: eu/a}
            exp_annotations: {summary: "If zone eu/a fails, the others lack 1.5 cores for its video, and viewers lose layers. Add relays to the other zones."}

  - name: a link between relays is full
    interval: 1m
    input_series:
      - {series: 'steadycast_pulls{instance="a",state="shedding"}', values: 3x30}
      - {series: 'steadycast_pulls{instance="b",state="whole"}', values: 9x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="RelayLinkFull"}', value: 1}]}

  - name: the cluster is too small
    interval: 1m
    input_series:
      - *aReady
      - *bReady
      - *aSeats
      - *bSeats
      - *watching
      - *admitted
      - {series: 'steadycast_viewers{instance="b",layer="2"}', values: 100x30}
      - {series: 'steadycast_loop_busy_seconds_total{instance="a"}', values: 0+50x30}
      - {series: 'steadycast_offers_total{instance="a",answer="refused"}', values: 0+20x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="RelayShortOfCPU"}', value: 1}
          - {labels: '{alertname="NoRoomForAFailure"}', value: 1}
          - {labels: '{alertname="OffersRefused"}', value: 1}

  - name: the spare relay is up, and admits nobody
    interval: 1m
    input_series:
      - *aReady
      - *aSeats
      - *bSeats
      - *watching
      - {series: 'steadycast_ready{instance="b"}', values: 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoRoomForAFailure"}', value: 1}]}

  - name: only an edge has seats to spare
    interval: 1m
    input_series:
      - *aReady
      - *bReady
      - *aSeats
      - *bSeats
      - *watching
      - &crowded {series: 'steadycast_viewers{instance="b",layer="2"}', values: 100x30}
      - {series: 'steadycast_edge_token_expiry_timestamp_seconds{instance="a"}', values: 0x30}
      - {series: 'steadycast_edge_token_expiry_timestamp_seconds{instance="ship"}', values: 1000000x30}
      - {series: 'steadycast_ready{instance="ship"}', values: 1x30}
      - {series: 'steadycast_capacity_viewers{instance="ship"}', values: 600x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoRoomForAFailure"}', value: 1}]}

  - name: an edge that is watched by itself is too small
    interval: 1m
    input_series:
      - *aReady
      - *bReady
      - *aSeats
      - *bSeats
      - *watching
      - *crowded
      - {series: 'steadycast_edge_token_expiry_timestamp_seconds{instance="a"}', values: 1000000x30}
      - {series: 'steadycast_edge_token_expiry_timestamp_seconds{instance="b"}', values: 1000000x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoRoomForAFailure"}', value: 1}]}

  - name: the media port is closed
    interval: 1m
    input_series:
      - *admitted
      - {series: 'steadycast_failed_handshakes_total{instance="a"}', values: 0+90x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="HandshakesFail"}', value: 1}]}

  - name: one relay's clients have all changed to WebSockets, and another has an office behind a firewall
    interval: 1m
    input_series:
      - {series: 'steadycast_websocket_clients{instance="a"}', values: 9x30}
      - {series: 'steadycast_port_clients{instance="a"}', values: 0x30}
      - {series: 'steadycast_websocket_clients{instance="b"}', values: 400x30}
      - {series: 'steadycast_port_clients{instance="b"}', values: 1x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="HandshakesFail"}', value: 1}]}

  - name: one gateway's token has expired, another's soon will, and a third has none
    interval: 1m
    input_series:
      - {series: 'steadycast_gateway_token_expiry_timestamp_seconds{instance="a"}', values: 60x30}
      - {series: 'steadycast_gateway_token_expiry_timestamp_seconds{instance="b"}', values: 500000x30}
      - {series: 'steadycast_gateway_token_expiry_timestamp_seconds{instance="c"}', values: 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="GatewayCutOff"}', value: 1}, {labels: '{alertname="GatewayTokenExpiring"}', value: 2}]}

  - name: a camera with many viewers has stopped
    interval: 1m
    input_series:
      - *watching
      - {series: 'steadycast_viewers{instance="a",layer="none"}', values: 40x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="ViewersWithoutPicture"}', value: 1}]}

  - name: a site's link has died
    interval: 1m
    input_series:
      - {series: 'steadycast_viewers{instance="a",layer="2"}', values: 550x17 510x12}
      - &silenced {series: 'steadycast_silenced_viewers_total{instance="a"}', values: 0x17 40x12}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="ViewersWithoutPicture"}', value: 1}]}

  - name: viewers who fell silent have failed over
    interval: 1m
    input_series: [*watching, *silenced]
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: []}

  - name: viewers have gone home
    interval: 1m
    input_series:
      - {series: 'steadycast_viewers{instance="a",layer="2"}', values: 550x17 300x12}
      - {series: 'steadycast_silenced_viewers_total{instance="a"}', values: 0x17 3x12}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: []}

  - name: one relay's key file is half written, and another's is empty
    interval: 1m
    input_series:
      - {series: 'steadycast_state_unsaved{instance="a"}', values: 1x30}
      - {series: 'steadycast_broken_files{instance="a"}', values: 1x30}
      - {series: 'steadycast_keys{instance="a"}', values: 2x30}
      - {series: 'steadycast_keys{instance="b"}', values: 0x30}
    promql_expr_test:
      - expr: *firing
        eval_time: 25m
        exp_samples: [{labels: '{alertname="FileBroken"}', value: 1}, {labels: '{alertname="NoKeys"}', value: 1}, {labels: '{alertname="StateUnsaved"}', value: 1}]

  - name: a relay cannot renew its certificate, a gateway's is about to end, and a third machine has no ACME
    interval: 1m
    input_series:
      - {series: 'steadycast_certificate_failing{instance="a"}', values: 1x30}
      - {series: 'steadycast_certificate_expiry_timestamp_seconds{instance="a"}', values: 2000000x30}
      - {series: 'steadycast_gateway_certificate_failing{instance="b"}', values: 1x30}
      - {series: 'steadycast_gateway_certificate_expiry_timestamp_seconds{instance="b"}', values: 10000x30}
      - {series: 'steadycast_certificate_failing{instance="c"}', values: 0x30}
      - {series: 'steadycast_certificate_expiry_timestamp_seconds{instance="c"}', values: 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="CertificateEnding"}', value: 1}, {labels: '{alertname="CertificateFailing"}', value: 2}]}

  - name: a gateway is upgraded and another drains, with a full disk that the store has all of
    interval: 1m
    input_series:
      - {series: 'up{job="steadycast-gateway",instance="a"}', values: 1x30}
      - {series: 'steadycast_gateway_state{instance="a",state="ready"}', values: 1x30}
      - {series: 'steadycast_gateway_state{instance="a",state="full"}', values: 0x30}
      - {series: 'steadycast_gateway_state{instance="b",state="ready"}', values: 0x30}
      - {series: 'steadycast_gateway_state{instance="b",state="draining"}', values: 1x30}
      - {series: 'steadycast_gateway_pilots_cut_off{instance="a"}', values: 0x23 1 0x6}
      - {series: 'steadycast_gateway_relay_silence_seconds{instance="a"}', values: 0.4x30}
      - {series: 'steadycast_gateway_denials_total{instance="a"}', values: 90x20 0x10}
      - {series: 'steadycast_gateway_process_silence_seconds{instance="a"}', values: 0.2x30}
      - {series: 'steadycast_gateway_recording_unsaved_seconds{instance="a"}', values: 0.4x30}
      - {series: 'steadycast_gateway_recording_loss_timestamp_seconds{instance="a"}', values: 0x30}
      - {series: 'steadycast_gateway_recording_uploads{instance="a"}', values: 1x30}
      - {series: 'steadycast_gateway_recording_disk_free_ratio{instance="a"}', values: 0.01x30}
      - {series: 'steadycast_gateway_recording_unsent_seconds{instance="a"}', values: 10x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: []}

  - name: a gateway is down, and an older process of another is paused
    interval: 1m
    input_series:
      - {series: 'up{job="steadycast-gateway",instance="a"}', values: 0x30}
      - {series: 'steadycast_gateway_process_silence_seconds{instance="b"}', values: 0+60x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="GatewayDown"}', value: 1}, {labels: '{alertname="GatewayProcessStuck"}', value: 1}]}

  - name: the only gateway that is ready takes no pilots, and the other cannot reach it
    interval: 1m
    input_series:
      - {series: 'steadycast_gateway_state{instance="a",state="ready"}', values: 0x30}
      - {series: 'steadycast_gateway_takes_pilots{instance="a"}', values: 1x30}
      - {series: 'steadycast_gateway_transcode_peers_failing{instance="a"}', values: 1x30}
      - {series: 'steadycast_gateway_state{instance="b",state="ready"}', values: 1x30}
      - {series: 'steadycast_gateway_takes_pilots{instance="b"}', values: 0x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoGatewayReady"}', value: 1}, {labels: '{alertname="TranscodingPeerFailing"}', value: 1}]}

  - name: one gateway's token is refused, and no relay answers an idle one
    interval: 1m
    input_series:
      - {series: 'steadycast_gateway_pilots_cut_off{instance="a"}', values: 3x30}
      - {series: 'steadycast_gateway_relay_silence_seconds{instance="a"}', values: 0.4x30}
      - {series: 'steadycast_gateway_pilots_cut_off{instance="b"}', values: 0x30}
      - {series: 'steadycast_gateway_relay_silence_seconds{instance="b"}', values: 0+60x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="GatewayCutOff"}', value: 2}]}

  - name: one gateway is full, and another lacks the cores for a layer
    interval: 1m
    input_series:
      - {series: 'steadycast_gateway_state{instance="a",state="full"}', values: 1x30}
      - {series: 'steadycast_gateway_denials_total{instance="a"}', values: 0+100x30}
      - {series: 'steadycast_gateway_state{instance="b",state="ready"}', values: 1x30}
      - {series: 'steadycast_gateway_denials_total{instance="b"}', values: 0+100x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="GatewayFull"}', value: 2}]}

  - name: the only gateway is draining
    interval: 1m
    input_series:
      - {series: 'steadycast_gateway_state{instance="a",state="ready"}', values: 0x30}
      - {series: 'steadycast_gateway_state{instance="a",state="draining"}', values: 1x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="NoGatewayReady"}', value: 1}]}

  - name: a gateway's disk has stalled, and frames were lost there lately and at another long ago
    interval: 1m
    input_series:
      - {series: 'steadycast_gateway_recording_unsaved_seconds{instance="a"}', values: 0x20 30+60x9}
      - {series: 'steadycast_gateway_recording_loss_timestamp_seconds{instance="a"}', values: 0x23 1440x6}
      - {series: 'steadycast_gateway_recording_loss_timestamp_seconds{instance="b"}', values: 60x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="RecordingLost"}', value: 1}, {labels: '{alertname="RecordingUnsaved"}', value: 1}]}

  - name: a disk fills with no store, and another while its store is away
    interval: 1m
    input_series:
      - {series: 'steadycast_gateway_recording_uploads{instance="a"}', values: 0x30}
      - {series: 'steadycast_gateway_recording_disk_free_ratio{instance="a"}', values: 0.05x30}
      - {series: 'steadycast_gateway_recording_unsent_seconds{instance="a"}', values: 0x30}
      - {series: 'steadycast_gateway_recording_uploads{instance="b"}', values: 1x30}
      - {series: 'steadycast_gateway_recording_disk_free_ratio{instance="b"}', values: 0.05x30}
      - {series: 'steadycast_gateway_recording_unsent_seconds{instance="b"}', values: 0+60x30}
    promql_expr_test:
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="RecordingDiskLow"}', value: 2}, {labels: '{alertname="RecordingUnsent"}', value: 1}]}
