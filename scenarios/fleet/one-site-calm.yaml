# One site's share of the fleet's load with no fault, to find where a calm wait goes.
seed: 3
duration: 35s

fleet: {sites: 1, servers: 20, tractors: 500, subjects: 33334}

load:
  - {to: tractors, rate: 5000, onboard: true, commit: 0.1%}
  - {to: subjects, rate: 3333, skew: 0.8, commit: 2%}

readers:
  - {of: subjects, count: 34}

expect:
  - {of: tractors, during: 10s..35s, p50: 5ms, p99: 10ms}
  - {of: subjects, during: 10s..35s, p50: 5ms, p99: 10ms}
