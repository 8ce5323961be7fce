# Restarts and upgrades with no gap

## Problem
Every restart of an agent was a gap, and one gap marks all new connections for 298 s. With 140 taps something is always being restarted.
Each change of the wire needed a full stop, with a gap at every tap.

## Design
A shard takes each instant of a tap's time once, from whichever feed is registered. So a second agent leaves no gap if it has captured since before the
lowest committed position when it registers. Nothing in the commit path or the replicated state changed. [The protocol](../docs/protocol.md#successors) has the four new messages.

| Question | Chosen | Not chosen, and why (reasoned, not built) |
|---|---|---|
| Who decides when | The successor, from the nodes' answers | The node: it would need a second kind of waiting feed, and could not tell systemd first |
| How the old agent learns that it need not spool | Each node remembers what the successor last said | The cluster state: a stored field for something that matters for milliseconds. A node that does not know turns the agent away as before, which costs only a spool and an exit status |
| The overlap in the books | Taken out of `read`, and shown beside them | A sixth term would break the released sum |
| Another wire | The new agent holds until the nodes speak its protocol | Speaking the last release's too gives a canary and a way back, but keeps old encoders in the commit path |
| How the check learns of held agents | A note in the spool directory, and the old program's `status --json` | Old nodes cannot be asked or told, and a listener of its own would need a port opened at every site |
| systemd | `reload` starts the successor, which sends `MAINPID` just before it registers | `restart` stops first. Sent at the start, a successor that fails would take the service down |

The unit was checked against systemd's source, and the message against a socket of the test's own. It has not run under systemd.

## What failed
**`SO_TIMESTAMPNS` does not cover every frame.** With two captures on one veth:

| frames | stamps that differ |
|---|--:|
| UDP, arriving | 0 of 5,000 |
| the host's TCP, leaving | 0 of 1,677 |
| the host's TCP, arriving from another namespace | **58 of 127**, by up to 3 µs |

Probably such a frame still carries its sender's delivery time, so the kernel does not stamp it and each ring reads the clock. The agent's own restamping of a frame
that reaches its ring 20 ms late can differ in the same way. A gap for every such frame near a batch's end would mark most takeovers. So heartbeats now carry each batch's number of packets,
and the successor declares a gap only where its own differs. New nodes have never heard the old agent, so an upgrade lacks this check.

**The first rule took over too soon.** It waited until the end of the successor's last lossy batch was committed. But an interface seals all steps before its start at once, and the step in which it
starts only later. Takeovers took under a second, and 27,675 of 34,897 records were partial. The simulator had passed, since its agents sealed both together. Now the latest batch has to be whole and one whole batch
committed, and the simulator's successors start as real ones do.

## Results
`scripts/takeovers.py`, with debug builds on one busy machine: three nodes, four taps on veth links, about 10,000 segments a second, and default timing. In every run no record was partial, nothing was spooled,
`packets` equalled the kernel's count, and `sightings` twice that.

| run | build | segments | records | late | worst delay, s |
|---|---|--:|--:|--:|--:|
| all agents in turn, then all certificates | 04498a35 | 811,397 | 29,208 | 0 | 18.6 |
| | c25e3166 | 939,659 | 35,114 | 0 | 18.7 |
| the same, with the leader killed in each takeover | 04498a35 | 1,302,182 | 47,344 | 0 | 19.8 |
| | c25e3166 | 1,452,572 | 54,401 | 0 | 19.7 |
| upgrade from 80ce08a3, nodes away for 2.3 s | 04498a35 | 563,104 | 19,695 | 0 | 19.7 |
| for 1.3 s, after holding for 150 s | 04498a35 | 2,755,694 | 100,727 | 0 | 18.9 |
| for 9.9 s, after holding for 260 s in buffers of 150 to 200 s | c25e3166 | 4,278,708 | 158,861 | 0 | 27.8 |
| for 32.4 s | c25e3166 | 1,123,735 | 41,918 | 11,805 | 49.3 |
| release build: all agents, then all certificates | 21383582 | 1,095,180 | 43,552 | 0 | 18.1 |
| the same, with the leader killed in each takeover | 21383582 | 1,594,571 | 63,102 | 0 | 18.6 |
| release build: upgrade from 80ce08a3, nodes away for 1.4 s | 21383582 | 940,650 | 37,668 | 0 | 18.1 |

An old agent exited 3.5 to 5.5 s after its successor's start. The fault test's four `takeover` scenarios passed twice at 150,000 packets a second, with no partial record and a worst delay of 24.0 s.
A takeover at a full tap's rate was not measured.
