# reconnect-storm.yaml at three times the load, which also triples the backlog.
seed: 2
duration: 210s

fleet:
  sites: 6
  servers: 120
  tractors: [800, 440, 440, 440, 440, 440]
  subjects: 200000

groups:
  offline: {tractors: all, in: site1}

load:
  - {to: tractors, rate: 90000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 60000, skew: 0.8, commit: 2%}
  - {to: offline, rate: 60}

readers:
  - {of: offline, count: 100}

faults:
  - {at: 20s, cut: offline, for: 100s, backlog: 10m}

expect:
  - {of: bystanders, during: 120s..210s, p99: 20ms}
  - {during: 5s..20s, p99: 10ms}
  - {of: bystanders, saved: 100%}
  - {of: offline, sync: 60s, rejected: 0%}
  - {of: offline, during: 30s..120s, answer: 1s}
