# Kills, freezes, cuts, a drain and a rolling restart, with a crane that can be asked.
# Every commitment without a chosen key is carried out exactly once, and none needs a person.
seed: 43
duration: 24s

fleet: {sites: 1, servers: 3, subjects: 300}

groups:
  first: {servers: 1}
  second: {servers: 1}
  third: {servers: 1}

load:
  - {to: subjects, rate: 500, skew: 0.5, commit: 100%, action: 5ms..200ms, repeat: 5%}

readers:
  - {of: subjects, count: 5}

faults:
  - {at: 1s, kill: first, for: 1s}
  - {at: 4s, pause: second, for: 2500ms}
  - {at: 8s, cut: third, for: 2s}
  - {at: 12s, drain: first, for: 3s}
  - {at: 16s..23s, restart: servers, for: 1s}

expect:
  - {saved: 100%, once: 100%, in_doubt: 0%, person: 0%}
