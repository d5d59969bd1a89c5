# A tractor has 400,000 steps behind it, and 12,000 commitments, which is more than a subject may leave unsettled.
# It reboots, docks and undocks while slow actions are under way.
seed: 41
duration: 30s

fleet: {sites: 1, servers: 3, tractors: 4, subjects: 100}

groups:
  veterans: {tractors: 2, history: 400000}

load:
  - {to: veterans, onboard: true, rate: 100, commit: 3%, action: 5s}
  - {to: subjects, rate: 100}

faults:
  - {at: 6s, kill: veterans, for: 2s, disk: synced}
  - {at: 16s, dock: veterans, for: 6s}

expect:
  - {rejected: 0%, in_doubt: 0%}
