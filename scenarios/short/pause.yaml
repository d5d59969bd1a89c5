# Servers freeze, and wake with stale incarnations that try to write and act.
seed: 13
duration: 12s

fleet: {sites: 1, servers: 3, subjects: 500}

groups:
  hot: {subjects: 10, history: 200}
  first: {servers: 1}
  second: {servers: 1}

load:
  - {to: subjects, rate: 600, skew: 0.8, commit: 10%, action: 10ms..400ms, repeat: 10%}
  - {to: hot, rate: 400, events: 1..3, size: {100B: 90%, 1KiB: 10%}, commit: 5%, repeat: 5%}

readers:
  - {of: hot, count: 20}
  - {of: hot, count: 4, replay: true}

faults:
  - {at: 2s, pause: first, for: 3s}
  - {at: 7s, pause: second, for: 600ms}
  - {at: 9s, pause: servers, for: 1s}

expect:
  - {saved: 100%, in_doubt: 0%}
