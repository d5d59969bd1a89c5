# The whole fleet's peak load on one site of three, which loses a server: the worst case for time away.
seed: 25
duration: 30s
fleet: {sites: 1, servers: 3, subjects: 203000}
groups:
  victim: {servers: 1}
load:
  - {to: subjects, rate: 50000, skew: 0.8, commit: 1%}
faults:
  - {at: 10s, pause: victim, for: 10s}
expect:
  - {max: 1s, saved: 100%}
