# One server's packets are late, then another's are lost, and then a third is short of CPU.
seed: 31
duration: 12s

fleet: {sites: 1, servers: 3, subjects: 500}

groups:
  hot: {subjects: 10, history: 200}
  late: {servers: 1}
  lossy: {servers: 1}
  starved: {servers: 1}

load:
  - {to: subjects, rate: 600, skew: 0.8, commit: 10%, action: 10ms..400ms, repeat: 10%}
  - {to: hot, rate: 400, events: 1..3, commit: 5%, repeat: 5%, tell: 5%, timer: 5%}

readers:
  - {of: hot, count: 20}

faults:
  - {at: 1s, delay: late, by: 40ms, for: 3s}
  - {at: 4s, lose: lossy, share: 10%, for: 4s}
  - {at: 7s, throttle: starved, share: 50%, for: 4s}

expect:
  - {saved: 100%, in_doubt: 0%, once: 100%, start: 30s}
