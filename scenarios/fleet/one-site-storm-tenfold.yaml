# one-site-storm.yaml with ten times the events and subjects: 800 tractors return with 48 million steps.
seed: 2
duration: 520s

fleet: {sites: 1, servers: 20, tractors: 800, subjects: 333340}

load:
  - {to: tractors, rate: 80000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 33333, skew: 0.8, commit: 2%}
  - {to: tractors, rate: 20}      # as before: these are queued for minutes, and their callers ask twice a second

readers:
  - {of: tractors, count: 100}

faults:
  - {at: 20s, cut: tractors, for: 200s, backlog: 10m}

expect:
  - {of: bystanders, during: 220s..520s, p99: 20ms}
  - {during: 5s..20s, p99: 10ms}
  - {of: bystanders, saved: 100%}
  - {of: tractors, sync: 5m, rejected: 0%}
