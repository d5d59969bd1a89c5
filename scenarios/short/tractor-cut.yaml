# Tractors drop off, work on and sync. Some lose only one server, and one server freezes as the rest come back.
seed: 21
duration: 14s

fleet: {sites: 1, servers: 3, tractors: 30, subjects: 100}

groups:
  lane: {tractors: 12, history: 100}
  corner: {tractors: 6}
  mast: {servers: 1}
  sleepy: {servers: 1}

load:
  - {to: tractors, rate: 400, onboard: true, events: 1..3, commit: 5%, action: 10ms..400ms, repeat: 5%}
  - {to: tractors, rate: 40, commit: 10%, repeat: 10%}
  - {to: subjects, rate: 100, commit: 5%}

readers:
  - {of: lane, count: 10}

faults:
  - {at: 2s, cut: lane, for: 6s, backlog: 2m}
  - {at: 3s..5s, cut: corner, from: mast, for: 4s}
  - {at: 8.2s, pause: sleepy, for: 2s}
  - {at: 11s, cut: outside, from: corner, for: 1s}

expect:
  - {saved: 100%, rejected: 0%, in_doubt: 0%}
