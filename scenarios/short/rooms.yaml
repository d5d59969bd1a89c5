# Two server rooms at the terminal, and a third 40 ms away. Each loses power in turn, and then the far one is cut off.
seed: 47
duration: 26s

fleet: {sites: 1, servers: 5, tractors: 12, subjects: 200}

groups:
  east: {servers: 2, room: east}
  west: {servers: 2, room: west}
  inland: {servers: 1, room: inland, far: 40ms}

load:
  - {to: subjects, rate: 200, skew: 0.5, commit: 50%, action: 5ms..200ms, repeat: 5%, tell: 5%, timer: 5%}
  - {to: tractors, rate: 60, onboard: true, commit: 10%, action: 10ms..200ms}
  - {to: tractors, rate: 10, commit: 10%}

readers:
  - {of: subjects, count: 5}

faults:
  - {at: 2s, kill: east, for: 3s, disk: synced}
  - {at: 9s, kill: west, for: 3s, disk: synced}
  - {at: 16s, kill: inland, for: 3s, disk: synced}
  - {at: 22s, cut: inland, for: 3s}

expect:
  - {saved: 100%, rejected: 0%, in_doubt: 0%, person: 0%}
