# Two sites under commitments, messages and timers. The test replaces their servers' programs meanwhile.
# The outside system cannot be asked, so whatever is put in doubt stays so.
seed: 5
duration: 22s

fleet: {sites: 2, servers: [5, 3], tractors: [6, 0], subjects: 200, can_ask: false}

groups:
  hot: {subjects: 10, in: site1}
  yard: {subjects: all, in: site1}
  away: {tractors: 1}
  renewed: {tractors: 2}
  linked: {tractors: 3}

load:
  - {to: yard, rate: 150, skew: 0.8, commit: 15%, action: 10ms..100ms, repeat: 5%, tell: 20%, tell_to: [hot, linked], timer: 20%, due: 0s..3s}
  - {to: site2, rate: 100, skew: 0.8, commit: 15%, action: 10ms..100ms, repeat: 5%, tell: 20%, timer: 20%, due: 0s..3s}
  - {to: linked, onboard: true, rate: 15, commit: 15%, action: 10ms..100ms, tell: 20%, tell_to: hot, timer: 20%, due: 0s..3s}
  - {to: [away, renewed], onboard: true, rate: 15, tell: 20%, tell_to: hot, timer: 20%, due: 0s..3s}

readers:
  - {of: hot, count: 4}

faults:
  - {at: 0s, cut: away}
  - {at: [3s, 7s, 12s, 20s], kill: renewed, for: 200ms}

expect:
  - {in_doubt: 0%, person: 0%, once: 100%, rejected: 0%}
  - {of: [subjects, linked], saved: 100%}
