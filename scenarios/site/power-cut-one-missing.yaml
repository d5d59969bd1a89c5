# A site of six loses power under load, and one server does not come back.
seed: 22
duration: 70s
fleet: {sites: 1, servers: 6, subjects: 33000}
groups:
  missing: {servers: 1}
load:
  - {to: subjects, rate: 8000, skew: 0.8, commit: 2%}
readers:
  - {of: subjects, count: 30}
faults:
  - {at: 10s, kill: servers, disk: synced, for: 2s}
  - {at: 10s, kill: missing, disk: synced}
expect:
  - {saved: 100%, in_doubt: 0%}
  - {during: 20s..70s, max: 1s}
