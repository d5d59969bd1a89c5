# long-journal.yaml on one site of 20 servers, with a sixth of its tractors, subjects and load. The kill is yours to make.
seed: 4
duration: 90s

fleet: {sites: 1, servers: 20, tractors: 500, subjects: 33334}

groups:
  moved: {subjects: 1, history: 2000000}
  crashed: {subjects: 1, history: 5000000}
  docking: {tractors: 1, history: 2000000}

load:
  - {to: tractors, rate: 5000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 3283, skew: 0.8, commit: 2%}
  - {to: [moved, crashed, docking], rate: 300}

readers:
  - {of: [moved, crashed, docking], count: 6}

faults:
  - {at: 20s, takeover: moved}
  - {at: 35s, kill: crashed, for: 15s}
  - {at: 60s, dock: docking, for: 15s}

expect:
  - {of: [moved, crashed, docking], max: 2s, saved: 100%}
  - {of: bystanders, during: 20s..90s, p99: 20ms}
  - {during: 5s..20s, p99: 10ms}
