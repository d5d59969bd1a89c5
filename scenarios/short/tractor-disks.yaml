# Tractors come back with an old or an empty disk, some while they are offline. Such a disk cannot vouch for the
# earlier run, whose lease is then waited out. The default lease would outlast settling.
seed: 25
duration: 14s

fleet: {sites: 1, servers: 3, tractors: 10, subjects: 50, tractor_lease: 10s}

groups:
  old: {tractors: 4, history: 100}
  empty: {tractors: 4, history: 100}
  old-lane: {tractors: 2, in: old}
  empty-lane: {tractors: 2, in: empty}

load:
  - {to: tractors, rate: 300, onboard: true, commit: 20%, action: 100ms..1s, repeat: 10%}
  - {to: tractors, rate: 30, commit: 20%, repeat: 10%}

readers:
  - {of: [old, empty], count: 10}

faults:
  - {at: 3s, cut: [old-lane, empty-lane], for: 5s}
  - {at: 4s, kill: old, disk: old, for: 1s}
  - {at: 4s, kill: empty, disk: empty, for: 1s}

expect:
  - {in_doubt: 0%}
  - {of: bystanders, saved: 100%}
