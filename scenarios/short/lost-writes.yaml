# The site loses power five times: every server dies at once, and keeps only what it had flushed.
# After the first time the disks are slow, so that flushes are under way.
seed: 15
duration: 16s

fleet: {sites: 1, servers: 3, subjects: 500}

groups:
  hot: {subjects: 10, history: 200}

load:
  - {to: subjects, rate: 600, skew: 0.8, commit: 10%, action: 10ms..400ms, repeat: 10%}
  - {to: hot, rate: 400, events: 1..3, size: {100B: 90%, 1KiB: 10%}, commit: 5%, repeat: 5%}

readers:
  - {of: hot, count: 20}
  - {of: hot, count: 4, replay: true}

faults:
  - {at: [4s, 7s, 10s, 13s], stall: servers, by: 160ms, for: 1.2s}
  - {at: [2s, 5s, 8.04s, 10.88s, 13.7s], kill: servers, disk: synced, for: 500ms}

expect:
  - {saved: 100%, in_doubt: 0%}
