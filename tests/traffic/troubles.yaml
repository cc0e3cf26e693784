# For `promtool test rules`. The host named well has no trouble, and each other has one.
rule_files: [../../packaging/kubernetes/chart/files/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'nearwire_up{host="well"}', values: 1+0x70}
      - {series: 'nearwire_up{host="gone"}', values: 1+0x40}
      - {series: 'nearwire_worker_restarts_total{host="well"}', values: 9+0x70}
      - {series: 'nearwire_worker_restarts_total{host="restless"}', values: 0+1x70}
      - {series: 'nearwire_shm_bytes_total{host="well"}', values: 0+1000x70}
      - {series: 'nearwire_local_tcp_bytes_total{host="well",reason="budget"}', values: 0+10x70}
      - {series: 'nearwire_shm_bytes_total{host="poor"}', values: 0+1000x70}
      - {series: 'nearwire_local_tcp_bytes_total{host="poor",reason="budget"}', values: 0+500x70}
      - {series: 'nearwire_drained{host="well"}', values: 0+0x70}
      - {series: 'nearwire_drained{host="drained"}', values: 1+0x70}
      - {series: 'nearwire_fleet_known_hosts{host="well"}', values: 5+0x70}
      - {series: 'nearwire_fleet_mute_hosts{host="well"}', values: 0+0x40 1+0x29}
      - {series: 'nearwire_fleet_reachable_hosts{host="well"}', values: 5+0x40 4+0x29}
    promql_expr_test:
      - expr: sum by (alertname, host, service_workload) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: sum by (alertname, host, service_workload) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="NearwireAgentGone",host="gone"}', value: 1}
          - {labels: '{alertname="NearwireWorkerKeepsRestarting",host="restless"}', value: 1}
          - {labels: '{alertname="NearwireHostsUnreachable"}', value: 1}
          - {labels: '{alertname="NearwireAgentsCannotHearEachOther"}', value: 1}
          - {labels: '{alertname="NearwireBudgetSpent",host="poor"}', value: 1}
          - {labels: '{alertname="NearwireLeftDrained",host="drained"}', value: 1}
