# The whole fleet's peak load on one site of three, for ten minutes. No server should fail over.
seed: 28
duration: 10m
fleet: {sites: 1, servers: 3, subjects: 203000}
load:
  - {to: subjects, rate: 50000, skew: 0.8, commit: 1%}
expect:
  - {max: 1s, saved: 100%, in_doubt: 0%}
