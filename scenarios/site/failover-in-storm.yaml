# A site of three loses a server while its tractors upload their backlogs: first by a freeze, and then by a kill.
seed: 27
duration: 40s
fleet: {sites: 1, servers: 3, tractors: 400, subjects: 33334}
groups:
  frozen: {servers: 1}
  killed: {servers: 1}
load:
  - {to: tractors, rate: 4000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 3333, skew: 0.8, commit: 2%}
faults:
  - {at: 2s, cut: tractors, for: 20s, backlog: 10m}
  - {at: 24s, pause: frozen, for: 2s}
  - {at: 28s, kill: killed, for: 2s}
expect:
  - {of: subjects, during: 22s..40s, max: 160ms, start: 500ms}
  - {of: subjects, saved: 100%}
  - {of: tractors, sync: 60s, rejected: 0%}
