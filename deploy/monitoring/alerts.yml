# docs/runbook.md has a section for each alert, under the alert's name.
groups:
  - name: pathfrost-blocking
    rules:
      # Clients report failures once they get through by another front or a later attempt.
      - alert: StageFailing
        expr: |
          sum by (country, stage, front) (increase(pathfrost_broker_client_stage_total{result="failure"}[15m]))
            / sum by (country, stage, front) (increase(pathfrost_broker_client_stage_total[15m])) > 0.5
          and sum by (country, stage, front) (increase(pathfrost_broker_client_stage_total[15m])) > 100
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Most attempts fail at stage {{ $labels.stage }} {{ $labels.front }} in {{ $labels.country }}"
      # A complete block reports nothing, so it shows only as missing traffic.
      - alert: CountrySilent
        expr: |
          sum by (country) (increase(pathfrost_broker_client_stage_total{result="success"}[30m] offset 1d)) > 500
          unless sum by (country) (increase(pathfrost_broker_client_stage_total{result="success"}[30m]))
            > 0.3 * sum by (country) (increase(pathfrost_broker_client_stage_total{result="success"}[30m] offset 1d))
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "Clients in {{ $labels.country }} are below 30% of this time yesterday"
  - name: pathfrost-capacity
    rules:
      - alert: RelaysShort
        expr: |
          sum by (client_class) (rate(pathfrost_broker_offers_total{kind!="spare", result="no_relay"}[10m]))
            / sum by (client_class) (rate(pathfrost_broker_offers_total{kind!="spare"}[10m])) > 0.2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Over 20% of offers from {{ $labels.client_class }} clients find no relay"
      - alert: RelaysUnclassified
        expr: sum(pathfrost_broker_relays{class="unknown"}) / sum(pathfrost_broker_relays) > 0.5
        for: 15m
        labels: {severity: page}
        annotations:
          summary: Most relays have no NAT class
      - alert: BrokerOverloaded
        expr: |
          sum by (instance) (rate(pathfrost_broker_admission_refusals_total{reason="overloaded"}[5m])) > 1
          or sum by (instance) (rate(pathfrost_broker_relay_refusals_total{reason="overloaded"}[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses requests for want of CPU, memory or descriptors"
      - alert: BridgeFull
        expr: pathfrost_bridge_load_percent > 85
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is near its limit"
      - alert: BridgeOverloaded
        expr: avg_over_time(pathfrost_bridge_overloaded[10m]) > 0.5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The CPU or link of {{ $labels.instance }} slows its users"
      - alert: ExitPortsExhausted
        expr: rate(pathfrost_bridge_dials_total{result="ports_exhausted"}[10m]) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no source port left for a destination"
      - alert: FrontOverloaded
        expr: sum by (instance) (rate(pathfrost_front_refusals_total[5m])) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses requests or handshakes"
      # At 80% the front refuses new sessions, and slows the others.
      - alert: StandbyBudgetLow
        expr: pathfrost_front_standby_used_bytes / (pathfrost_front_standby_monthly_bytes > 0) > 0.7
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has used over 70% of its standby's monthly volume"
  - name: pathfrost-health
    rules:
      - alert: NodeDown
        expr: up{job="pathfrost"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: BrokerPartitioned
        expr: pathfrost_broker_live_peers < pathfrost_broker_expected_peers
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not reach every other broker"
      - alert: DenyListInvalid
        expr: pathfrost_bridge_deny_list_invalid == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot load all of its deny list"
      - alert: ExitFailing
        expr: pathfrost_bridge_exit_healthy == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches none of its canaries"
      - alert: ExitAddressFailing
        expr: pathfrost_bridge_exit_addresses_failing > 0 and pathfrost_bridge_exit_healthy == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Some exit addresses of {{ $labels.instance }} reach no canary"
      - alert: ExitUnmonitored
        expr: pathfrost_bridge_exit_canaries == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no exit_canaries"
      - alert: FrontUntrusted
        expr: rate(pathfrost_broker_untrusted_requests_total[10m]) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refuses the requests of a front"
      # A bridge may drain for up to 35 minutes.
      - alert: NodeNotReady
        expr: pathfrost_ready{job="pathfrost"} == 0
        for: 40m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but takes no new work"
      - alert: FrontWithoutBroker
        expr: pathfrost_front_responsive_brokers == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reaches no broker"
      - alert: StandbyWithoutBridges
        expr: pathfrost_front_standby_responsive_bridges < pathfrost_front_standby_bridges / 2
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The standby of {{ $labels.instance }} reaches fewer than half of the bridges"
      - alert: CertificateExpiring
        expr: pathfrost_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 14 days"
