# Kills, freezes, cuts, a drain and a rolling restart at 5,000 commitments a second, with a crane that cannot be asked.
# Nothing is cancelled, and only the calls that a killed host may have started stay in doubt.
seed: 42
duration: 90s

fleet: {sites: 1, servers: 5, subjects: 5000, can_ask: false}

groups:
  killed: {servers: 1}
  frozen: {servers: 1}
  isolated: {servers: 1}
  drained: {servers: 1}
  unpowered: {servers: 1}

load:
  - {to: subjects, rate: 5000, skew: 0.5, commit: 100%, action: 5ms..200ms, repeat: 2%}

readers:
  - {of: subjects, count: 10}

faults:
  - {at: 5s, kill: killed, for: 4s}
  - {at: 14s, pause: frozen, for: 5s}
  - {at: 24s, cut: isolated, for: 5s}
  - {at: 34s, drain: drained, for: 6s}
  - {at: 44s..69s, restart: servers, for: 2s}
  - {at: 71s, pause: killed, for: 700ms}
  - {at: 74s, cut: frozen, for: 700ms}
  - {at: 78s, cut: unpowered, for: 2s}
  - {at: 79s, kill: unpowered, for: 4s}

expect:
  - {saved: 100%, cancelled: 0%, needless_doubt: 0%}
