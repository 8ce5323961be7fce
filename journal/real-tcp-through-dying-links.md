# Real TCP through links that lose, die and are rerouted

A model that worked on the fixes ran these, with a tester's relay. Linux TCP ran between two namespaces, over taps A, B and C with 5 ms a hop. A reroute put D in B's place. A lossy link dropped 4% of the
segments. Connections paused for up to 27 s. One node and four live agents took the frames from veth pairs, and one agent was killed and started again. The relay's log is the truth.

A run fails if a sound link has loss or is dead. While the middle tap is missing, A>C is a true link, and may have the loss of both its parts.

| Run | Dead | Then | Lossy | Agent down | Other | 024b28e3 | With the order of taps kept | With the flight held |
|---|---|---|---|---|---|---|---|---|
| 1 | A–B, 5 s | rerouted | | C, 6 s | | passes | passes | passes |
| 2 | B–C, 12 s | repaired | A–B | B, 30 s | | passes | B>A is dead | passes |
| 3 | B–C, 25 s | rerouted | | A, 5 s | no timestamps | passes | passes | passes |
| 4 | A–B, 40 s | rerouted | B–C | D, 10 s | | passes | passes | passes |
| 5 | A–B, 60 s | repaired | | C, 30 s | no timestamps | a row C>A; no link is named | rows A>C and C>A; A>B is not named | passes |
| 6 | B–C, 60 s | rerouted | | B, 8 s | one TTL | passes | passes | A>B has 10 losses |
| 7 | B–C, 120 s | rerouted | A–B | A, 10 s | | passes | a row C>A | passes |
| 8 | | | B–C | B, 30 s | | passes | passes | passes |

Each cell is one run. In the first column the taps had no other frames, so B was dark after a reroute and much traffic was left out. The load average was 80 to 100 on 32 cores during it.
