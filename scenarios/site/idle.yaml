# A site of 20 with next to nothing to do. A server's share of a core is the CPU an event, times the events a second, over 20.
seed: 1
duration: 10s
fleet: {sites: 1, servers: 20, subjects: 100}
load:
  - {to: subjects, rate: 1}
expect:
  - {saved: 100%}
