# Tractors are silent for ten real minutes, and reboot half-way.
seed: 27
duration: 640s
fleet: {sites: 1, servers: 3, tractors: 20, subjects: 100}
groups:
  lane: {tractors: 3}
load:
  - {to: tractors, rate: 200, onboard: true, commit: 0.5%}
readers:
  - {of: lane, count: 3}
faults:
  - {at: 10s, cut: lane, for: 10m}
  - {at: 310s, kill: lane, disk: synced, for: 5s}
expect:
  - {saved: 100%, rejected: 0%}
  - {of: lane, sync: 10s}
