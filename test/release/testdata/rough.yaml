# The same with cuts. The test also kills servers, empties disks, takes backups, and cuts the power during each finish.
seed: 6
duration: 30s

fleet: {sites: 2, servers: [5, 3], tractors: [6, 0], subjects: 200}

groups:
  hot: {subjects: 10, in: site1}
  yard: {subjects: all, in: site1}
  first: {servers: 1, in: site1}
  second: {servers: 1, in: site2}
  away: {tractors: 1}
  renewed: {tractors: 2}
  patchy: {tractors: 3}

load:
  - {to: yard, rate: 100, skew: 0.8, commit: 15%, action: 10ms..300ms, repeat: 5%, tell: 20%, tell_to: [hot, patchy], timer: 20%, due: 0s..3s}
  - {to: site2, rate: 80, skew: 0.8, commit: 15%, action: 10ms..300ms, repeat: 5%, tell: 20%, timer: 20%, due: 0s..3s}
  - {to: tractors, onboard: true, rate: 30, commit: 15%, action: 10ms..300ms, tell: 20%, tell_to: hot, timer: 20%, due: 0s..3s}

readers:
  - {of: hot, count: 4}

faults:
  - {at: 0s, cut: away}
  - {at: 0s, kill: first, disk: synced, for: 200ms}
  - {at: [4s, 15s], cut: first, for: 1s}
  - {at: [3s, 10s], cut: second, for: 1s}
  - {at: [5s, 19s], cut: patchy, for: 4s}
  - {at: [6s, 11s, 17s, 28s], kill: renewed, disk: synced, for: 200ms}

expect:
  - {in_doubt: 0%, rejected: 0%}
  - {of: subjects, saved: 100%}
