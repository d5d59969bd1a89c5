# one-site-drain.yaml with ten times the events and subjects.
seed: 3
duration: 100s

fleet: {sites: 1, servers: 20, tractors: 500, subjects: 333340}

groups:
  leaving: {servers: 2}
  crashing: {tractors: 10}

load:
  - {to: tractors, rate: 50000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 33333, skew: 0.8, commit: 2%}

readers:
  - {of: subjects, count: 34}

faults:
  - {at: 30s, drain: leaving}
  - {at: 30s..35s, kill: crashing, for: 10s, disk: synced}

expect:
  - {drain: 60s}
  - {of: bystanders, during: 30s..100s, p99: 20ms}
  - {during: 10s..30s, p99: 10ms}
  - {of: subjects, max: 2s, saved: 100%, in_doubt: 0.5%}
