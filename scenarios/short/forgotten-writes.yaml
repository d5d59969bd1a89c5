# Two servers save while the third is cut off. One of the two then comes back with an old disk, and
# reaches only the third. Together they are a majority that has never seen those steps, so they must wait.
seed: 20
duration: 12s

fleet: {sites: 1, servers: 3, subjects: 500}

groups:
  hot: {subjects: 10, history: 200}
  behind: {servers: 1}
  forgetful: {servers: 1}
  keeper: {servers: 1}

load:
  - {to: subjects, rate: 600, skew: 0.8, commit: 10%, action: 10ms..400ms, repeat: 10%}
  - {to: hot, rate: 400, events: 1..3, size: {100B: 90%, 1KiB: 10%}, commit: 5%, repeat: 5%}

readers:
  - {of: hot, count: 20}
  - {of: hot, count: 4, replay: true}

faults:
  - {at: 1s, cut: behind, for: 4s}
  - {at: 4s, kill: forgetful, disk: old, for: 1s}
  - {at: 4s, kill: keeper, for: 5s}

expect:
  - {saved: 100%, in_doubt: 0%}
