# A terminal's peak on two server rooms and a far one. Each room dies in turn, and then the far one is cut off.
seed: 48
duration: 45s
fleet: {sites: 1, servers: 7, tractors: 40, subjects: 34000}
groups:
  east: {servers: 3, room: east}
  west: {servers: 3, room: west}
  inland: {servers: 1, room: inland, far: 40ms}
load:
  - {to: subjects, rate: 8000, skew: 0.8, commit: 2%}
  - {to: tractors, rate: 300, onboard: true, commit: 2%}
faults:
  - {at: 5s, kill: east, for: 3s}
  - {at: 27s, pause: west, for: 3s}
  - {at: 35s, kill: inland, for: 2s}
  - {at: 41s, cut: inland, for: 3s}
expect:
  - {max: 1s, saved: 100%, person: 0%}
  - {during: 0s..5s, p50: 5ms}
