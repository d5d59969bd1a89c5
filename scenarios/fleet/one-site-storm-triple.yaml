# The storm's own site at three times the load, with no readers: 800 tractors return with 14.4 million steps.
seed: 2
duration: 190s

fleet: {sites: 1, servers: 20, tractors: 800, subjects: 33334}

groups:
  offline: {tractors: all}

load:
  - {to: tractors, rate: 24000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 10000, skew: 0.8, commit: 2%}

faults:
  - {at: 15s, cut: offline, for: 100s, backlog: 10m}

expect:
  - {of: bystanders, during: 115s..190s, p50: 10ms, p99: 20ms}
  - {during: 5s..15s, p99: 10ms}
  - {of: offline, sync: 60s, rejected: 0%}
