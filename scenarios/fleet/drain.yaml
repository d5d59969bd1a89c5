# ../drain.yaml on the whole fleet, for separate machines. Twelve of 120 servers, which run 20,000 subjects,
# are drained at once, while 2% of the tractors lose power. The faults on servers are yours to make:
# cut the power of 2% of them just after 30 s, and partition others at 60 s. Tell `audit` which.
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
  - {to: tractors, rate: 30000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 20000, skew: 0.8, commit: 2%}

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
