# An operator takes subjects over and drains two servers. The second freezes as its drain begins.
seed: 9
duration: 14s

fleet: {sites: 1, servers: 4, subjects: 500}

groups:
  hot: {subjects: 10, history: 200}
  first: {servers: 1}
  second: {servers: 1}

load:
  - {to: subjects, rate: 600, skew: 0.8, commit: 10%, action: 10ms..400ms, repeat: 10%}
  - {to: hot, rate: 400, events: 1..3, commit: 5%, repeat: 5%}

readers:
  - {of: hot, count: 20}

faults:
  - {at: 2s, takeover: hot, for: 3s}
  - {at: 6s, drain: first, for: 3s}
  - {at: 10s, drain: second}
  - {at: 10.05s, pause: second, for: 2s}

expect:
  - {saved: 100%, in_doubt: 0%}
