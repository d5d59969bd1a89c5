# A server dies whose subjects include some with millions of entries and megabytes of state.
seed: 24
duration: 30s
fleet: {sites: 1, servers: 4, subjects: 33000}
groups:
  long: {subjects: 1, history: 10000000, state: 1MiB}
  heavy: {subjects: 8, history: 1000000, state: 4MiB}
load:
  - {to: subjects, rate: 8000, skew: 0.8, commit: 2%}
  - {to: [long, heavy], rate: 900}
readers:
  - {of: [long, heavy], count: 4, replay: true, during: 20s..22s}
faults:
  - {at: 10s, kill: long, for: 8s}
expect:
  - {max: 2s, saved: 100%}
  - {of: long, max: 500ms}
