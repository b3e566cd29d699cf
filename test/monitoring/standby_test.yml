rule_files: [../../deploy/monitoring/alerts.yml]
evaluation_interval: 5m
tests:
  - interval: 1m
    input_series:
      - {series: 'pathfrost_front_standby_used_bytes{instance="bad"}', values: 710+0x30}
      - {series: 'pathfrost_front_standby_monthly_bytes{instance="bad"}', values: 1000+0x30}
      - {series: 'pathfrost_front_standby_used_bytes{instance="good"}', values: 690+0x30}
      - {series: 'pathfrost_front_standby_monthly_bytes{instance="good"}', values: 1000+0x30}
      - {series: 'pathfrost_front_standby_used_bytes{instance="off"}', values: 5+0x30}
      - {series: 'pathfrost_front_standby_monthly_bytes{instance="off"}', values: 0+0x30}
      - {series: 'pathfrost_front_standby_bridges{instance="bad"}', values: 4+0x30}
      - {series: 'pathfrost_front_standby_responsive_bridges{instance="bad"}', values: 1+0x30}
      - {series: 'pathfrost_front_standby_bridges{instance="good"}', values: 4+0x30}
      - {series: 'pathfrost_front_standby_responsive_bridges{instance="good"}', values: 3+0x30}
      - {series: 'pathfrost_front_standby_bridges{instance="off"}', values: 0+0x30}
      - {series: 'pathfrost_front_standby_responsive_bridges{instance="off"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertname=~"Standby.*", alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="StandbyBudgetLow", instance="bad"}', value: 1}
          - {labels: '{alertname="StandbyWithoutBridges", instance="bad"}', value: 1}
