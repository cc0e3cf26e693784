groups:
  - name: nearwire
    rules:
      - alert: NearwireAgentGone
        expr: max_over_time(nearwire_up[1h]) unless on (host) nearwire_up
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.host }} has stopped answering, so new connections there use TCP."
      - alert: NearwireWorkerKeepsRestarting
        expr: increase(nearwire_worker_restarts_total[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "The agent of {{ $labels.host }} keeps replacing its worker. Its log says why."
      - alert: NearwireHostsUnreachable
        expr: min(nearwire_fleet_known_hosts - nearwire_fleet_reachable_hosts) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "No agent reaches all the hosts. If one is gone for good, run `nearwire fleet retire`."
      - alert: NearwireAgentsCannotHearEachOther
        expr: max(nearwire_fleet_mute_hosts) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A host answers pings and its agent is not heard, so news of crashes does not pass. Check that every agent runs, has the same key, and gets UDP at its port."
      - alert: NearwireBudgetSpent
        expr: >-
          sum by (host) (rate(nearwire_local_tcp_bytes_total{reason="budget"}[10m]))
          > 0.05 * sum by (host) (rate(nearwire_shm_bytes_total[10m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Traffic on {{ $labels.host }} uses TCP for want of shared memory. Raise `budget`."
      - alert: NearwireLeftDrained
        expr: nearwire_drained == 1
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.host }} has been drained for an hour. `nearwire agent undrain` brings rings back."
