# Subjects and tractors send messages and set timers, while one server's clock is a year ahead and others fail.
seed: 44
duration: 14s

fleet: {sites: 1, servers: 3, tractors: 4, subjects: 100}

groups:
  hot: {subjects: 5}
  hasty: {servers: 1}
  unlucky: {servers: 1}
  cab: {tractors: 1}

load:
  - {to: subjects, rate: 300, skew: 0.8, commit: 5%, repeat: 5%, tell: 30%, ask: 15%, tell_to: [hot, tractors], timer: 30%, due: 0s..3s}
  - {to: tractors, onboard: true, rate: 40, tell: 30%, ask: 15%, tell_to: hot, timer: 30%, due: 0s..3s}

faults:
  - {at: 1s, clock: hasty, by: 8760h, for: 9s}
  - {at: 3s, kill: unlucky, for: 2s, disk: synced}
  - {at: 4s, cut: cab, for: 3s}
  - {at: 8s, kill: cab, for: 1s, disk: synced}
  - {at: 11s, pause: hasty, for: 1s}

expect:
  - {in_doubt: 0%, rejected: 0%}
  - {of: subjects, saved: 100%}
