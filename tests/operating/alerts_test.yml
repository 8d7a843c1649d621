# For `promtool test rules`. Each series is healthy for five minutes, and then goes wrong.
rule_files: [../../packaging/samples/alerts.yml]
tests:
  - input_series:
      - {series: 'up{job="lanternhall"}', values: 1x5 0x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallServerDown", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_serving', values: 1x5 0x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallNotServing", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_partners_missing', values: 0x5 1x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallPartnerMissing", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_failed_commits_total', values: 0x5 1+1x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallDiskFailing", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_short_of_room', values: 0x5 1x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallShortOfRoom", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_forgotten_total', values: 0x5 1x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallWritesLost", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_shed_total', values: 0x5 0+600x60}
      - {series: 'lanternhall_rendezvous_shed_total', values: 0x66}
      - {series: 'lanternhall_rendezvous_http_refused_total', values: 0x66}
      - {series: 'lanternhall_rendezvous_http_shed_total', values: 0x66}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallOverloaded", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_certificate_expiry_timestamp_seconds', values: 9000000x5 86400x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallCertificateExpiring", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_awaits_finalising', values: 0x5 1x10200}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallUpgradeUnfinished", alertstate="firing"})
        eval_time: 169h
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_page_joins_failed_total', values: 0x5 0+20x60}
      - {series: 'lanternhall_rendezvous_page_joins_total', values: 0+100x66}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallJoinsFailing", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_page_gaps_over_5s_total', values: 0x5 0+20x60}
      - {series: 'lanternhall_rendezvous_pages', values: 100x66}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallLongGaps", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_webhook_failing', values: 0x5 1x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallWebhookFailing", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  - input_series:
      - {series: 'lanternhall_rendezvous_certificate_expiry_timestamp_seconds', values: 9000000x5 0x60}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallCertificateMissing", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
  # The loss is found just after a long stop.
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_forgotten_total', values: 0x5 stale _x90 1x30}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m}
      - expr: count(ALERTS{alertname="LanternhallWritesLost", alertstate="firing"})
        eval_time: 110m
        exp_samples: [{value: 1}]
  # A second loss is found just after a restart, long after the first.
  - input_series:
      - {series: 'lanternhall_rendezvous_keeper_forgotten_total', values: 1x130}
      - {series: 'lanternhall_rendezvous_keeper_commits_total', values: 0+9x100 0+9x29}
    interval: 1m
    promql_expr_test:
      - {expr: ALERTS, eval_time: 90m}
      - expr: count(ALERTS{alertname="LanternhallWritesLost", alertstate="firing"})
        eval_time: 120m
        exp_samples: [{value: 1}]
