# An operator takes subjects over while their tractors work on: offline, frozen, or in touch all along.
seed: 24
duration: 14s

fleet: {sites: 1, servers: 3, tractors: 12, subjects: 50}

groups:
  lost: {tractors: 4, history: 100}
  rebooting: {tractors: 2, in: lost}
  frozen: {tractors: 2}
  near: {tractors: 4}

load:
  - {to: tractors, rate: 300, onboard: true, commit: 20%, action: 100ms..2s, repeat: 10%}
  - {to: tractors, rate: 40, commit: 20%, repeat: 10%}

readers:
  - {of: [lost, frozen, near], count: 10}

faults:
  - {at: 2s, cut: lost, for: 6s}
  - {at: 2s, pause: frozen, for: 4s}
  - {at: 4s, takeover: [lost, frozen, near], for: 6s}
  - {at: 5s, kill: rebooting, for: 1s}

expect:
  - {in_doubt: 0%}
  - {of: bystanders, saved: 100%}
