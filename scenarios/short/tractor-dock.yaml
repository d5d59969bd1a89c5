# Tractors dock and undock with actions under way. Some go offline while docked, or before they can dock.
seed: 23
duration: 14s

fleet: {sites: 1, servers: 3, tractors: 16, subjects: 50}

groups:
  docking: {tractors: 12, history: 500}
  parked: {tractors: 3, in: docking}
  away: {tractors: 3, in: docking}

load:
  - {to: tractors, rate: 400, onboard: true, commit: 20%, action: 100ms..2s, repeat: 10%}
  - {to: docking, rate: 60, commit: 20%, action: 100ms..2s, repeat: 10%}

readers:
  - {of: docking, count: 10}

faults:
  - {at: 2s, dock: docking, for: 2s}
  - {at: 6s..8s, dock: docking, for: 3s}
  - {at: 3s, cut: parked, for: 2s}
  - {at: 5.5s, cut: away, for: 3s}

expect:
  - {saved: 100%, rejected: 0%, in_doubt: 0%}
