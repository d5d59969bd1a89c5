# Five servers lose two, 100 ms apart, and then two more the same way. A shard that had replicas on both waits for one to return.
seed: 26
duration: 30s
fleet: {sites: 1, servers: 5, subjects: 50000}
groups:
  first: {servers: 1}
  second: {servers: 1}
  third: {servers: 1}
load:
  - {to: subjects, rate: 12500, skew: 0.8, commit: 1%}
faults:
  - {at: 8s, pause: first, for: 150ms}
  - {at: 8.1s, kill: second, for: 5s}
  - {at: 22s, kill: third, for: 2s}
  - {at: 22.1s, pause: first, for: 2s}
expect:
  - {saved: 100%}
  - {during: 5s..20s, max: 300ms, start: 500ms}
