# drain.yaml at a tenth of its load and half its length, for a fleet that is short of cores.
seed: 3
duration: 50s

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
  - {to: tractors, rate: 3000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 2000, skew: 0.8, commit: 2%}

readers:
  - {of: subjects, count: 200}

faults:
  - {at: 15s, drain: [first, second, third, fourth, fifth, sixth]}
  - {at: 15s..20s, kill: crashing, for: 10s, disk: synced}

expect:
  - {drain: 60s}
  - {of: bystanders, during: 15s..50s, p99: 20ms}
  - {during: 5s..15s, p99: 10ms}
  - {of: subjects, max: 2s, saved: 100%, in_doubt: 0.5%}
