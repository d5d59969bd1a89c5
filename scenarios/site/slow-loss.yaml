# One server loses a tenth of its packets. Compare the two figures: from 2 s on, the p99 should be at most twice the calm one.
seed: 32
duration: 20s

fleet: {sites: 1, servers: 3, subjects: 20000}

groups:
  slow: {servers: 1}

load:
  - {to: subjects, rate: 4000, skew: 0.8, commit: 2%, action: 20ms}

faults:
  - {at: 8s, lose: slow, share: 10%}

expect:
  - {p99: 10ms, during: 3s..8s}
  - {p99: 20ms, during: 10s..20s}
  - {saved: 100%, in_doubt: 0%}
