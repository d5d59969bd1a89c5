# promtool test rules deploy/alerts_test.yml
evaluation_interval: 1m
rule_files: [alerts.yml]
tests:
  - name: a server is cut off, and is still scraped
    interval: 1m
    input_series:
      - {series: 'tessel_shards_degraded{site="east", instance="s1"}', values: 6+0x20}
      - {series: 'tessel_shards_degraded{site="east", instance="s2"}', values: 6+0x20}
      - {series: 'tessel_shards_degraded{site="east", instance="s3"}', values: 6+0x20}
      - {series: 'tessel_shards_leaderless{site="east", instance="s1"}', values: 0+0x20}
      - {series: 'tessel_shards_leaderless{site="east", instance="s3"}', values: 6+0x20}
    alert_rule_test:
      - {eval_time: 11m, alertname: TesselShardDown}
      - eval_time: 11m
        alertname: TesselShardDegraded
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {summary: Some shards of east have fewer than three copies}
  - name: every server of one site is down, and one of another
    interval: 1m
    input_series:
      - {series: 'up{site="east", instance="s1"}', values: 0+0x10}
      - {series: 'up{site="east", instance="s2"}', values: 0+0x10}
      - {series: 'up{site="west", instance="w1"}', values: 0+0x10}
      - {series: 'up{site="west", instance="w2"}', values: 1+0x10}
      - {series: 'tessel_shards_led{site="west", instance="w2"}', values: 12+0x10}
    alert_rule_test:
      - {eval_time: 6m, alertname: TesselNotScraped}
      - eval_time: 2m
        alertname: TesselSiteDown
        exp_alerts:
          - exp_labels: {site: east, severity: page}
            exp_annotations: {summary: No server of east answers Prometheus}
  - name: nothing is scraped
    alert_rule_test:
      - eval_time: 6m
        alertname: TesselNotScraped
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Prometheus has no figures from any Tessel server}
