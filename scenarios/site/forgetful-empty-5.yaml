# While c is cut off, steps are saved on a and b alone. Then a stops, b returns with an empty disk,
# and c is healed. The shards that they share must wait for a.
seed: 23
duration: 25s
fleet: {sites: 1, servers: 5, subjects: 2000}
groups:
  a: {servers: 1}
  b: {servers: 1}
  c: {servers: 1}
load:
  - {to: subjects, rate: 1000, skew: 0.8, commit: 5%, repeat: 5%}
readers:
  - {of: subjects, count: 30}
faults:
  - {at: 3s, cut: c, for: 6s}
  - {at: 7s, kill: a, for: 10s}
  - {at: 7s, kill: b, disk: empty, for: 1s}
expect:
  - {saved: 100%, in_doubt: 0%}
