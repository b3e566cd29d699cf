rule_files: [../../deploy/monitoring/alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 1m
    input_series:
      - {series: 'pathfrost_broker_admission_refusals_total{instance="bad", reason="overloaded"}', values: 0+0x20}
      - {series: 'pathfrost_broker_relay_refusals_total{instance="bad", reason="overloaded"}', values: 0+120x20}
      - {series: 'pathfrost_broker_relay_refusals_total{instance="good", reason="rate_limited"}', values: 0+120x20}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="BrokerOverloaded", alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{instance="bad"}', value: 1}
