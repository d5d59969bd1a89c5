# A site of five loses power under load, and all of it comes back.
seed: 21
duration: 30s
fleet: {sites: 1, servers: 5, subjects: 33000}
load:
  - {to: subjects, rate: 8000, skew: 0.8, commit: 2%}
readers:
  - {of: subjects, count: 30}
faults:
  - {at: 10s, kill: servers, disk: synced, for: 2s}
expect:
  - {saved: 100%, in_doubt: 0%}
  - {during: 20s..30s, max: 1s}
