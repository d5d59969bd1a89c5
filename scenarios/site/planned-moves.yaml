# Nothing crashes: a server with 20,000 subjects is drained, and 100 tractors dock and undock with actions under way.
seed: 29
duration: 30s
fleet: {sites: 1, servers: 4, tractors: 200, subjects: 80000}
groups:
  drained: {servers: 1}
  docking: {tractors: 100}
load:
  - {to: subjects, rate: 8000, skew: 0.8, commit: 2%}
  - {to: tractors, rate: 2000, onboard: true, commit: 2%, action: 1s}
faults:
  - {at: 5s, drain: drained}
  - {at: 15s..17s, dock: docking, for: 5s}
expect:
  - {drain: 10s}
  - {of: drained, during: 5s..10s, p99: 250ms, max: 250ms}
  - {of: docking, during: 15s..25s, p99: 250ms, max: 250ms}
  - {saved: 100%, rejected: 0%, in_doubt: 0%}
