# Tractors reboot while they are offline, with and without their unflushed writes. Others freeze, stall or lose the time.
seed: 22
duration: 14s

fleet: {sites: 1, servers: 3, tractors: 16, subjects: 50}

groups:
  lane: {tractors: 8, history: 100}
  crashing: {tractors: 4, in: lane}
  unplugged: {tractors: 4, in: lane}
  frozen: {tractors: 2}
  slow: {tractors: 3}
  late: {tractors: 3}

load:
  - {to: tractors, rate: 400, onboard: true, commit: 10%, action: 10ms..1s, repeat: 5%}
  - {to: tractors, rate: 20, commit: 10%}

readers:
  - {of: tractors, count: 10}

faults:
  - {at: 2s, cut: lane, for: 8s}
  - {at: 4s..5s, kill: crashing, for: 1s}
  - {at: 4s, kill: unplugged, disk: synced, for: 1s}
  - {at: 10.3s, kill: crashing, for: 1s}
  - {at: 3s, pause: frozen, for: 4s}
  - {at: 3s, stall: slow, by: 300ms, for: 4s}
  - {at: 3s, clock: late, by: -2h, for: 4s}

expect:
  - {rejected: 0%, in_doubt: 0%}
  - {of: [frozen, slow, late], saved: 100%}
