# drain.yaml at three times the load. The faults on servers are yours to make, as there.
seed: 3
duration: 100s

fleet: {sites: 6, servers: 120, tractors: 3000, subjects: 200000}

groups:
  first: {servers: 2, in: site1}
  second: {servers: 2, in: site2}
  third: {servers: 2, in: site3}
  fourth: {servers: 2, in: site4}
  fifth: {servers: 2, in: site5}
  sixth: {servers: 2, in: site6}
  crashing: {tractors: 60}

load:
  - {to: tractors, rate: 90000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 60000, skew: 0.8, commit: 2%}

readers:
  - {of: subjects, count: 200}

faults:
  - {at: 30s, drain: [first, second, third, fourth, fifth, sixth]}
  - {at: 30s..35s, kill: crashing, for: 10s, disk: synced}

expect:
  - {drain: 60s}
  - {of: bystanders, during: 30s..100s, p99: 20ms}
  - {during: 10s..30s, p99: 10ms}
  - {of: subjects, max: 2s, saved: 100%, in_doubt: 0.5%}
