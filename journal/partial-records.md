# Which records a gap makes partial

## Problem
A record that is not partial must equal the one from a run with nothing missing, and records must be whole again once a
gap is behind them. A connection can be days older than the deltas that hold the gap, and 140 taps can be down at once.

## The window
A packet could have joined a record from one idle timeout before its first packet to one after its last. Records close in
order of time, so every window still to be asked about ends at the horizon or later, and of a tap's past gaps only the
latest can matter. The state is one interval per tap, written whole into every delta. Nothing is stored per connection and
no table is walked when a gap is declared. The last answer is kept with the range of windows that share it, so an outage
of many taps costs a record two comparisons.

## Connections on the same key
A gap changes one connection's state, and that state decides where later packets on the key go.

| rule | fault |
|---|---|
| only a record's own window | a packet turned away by incomplete state opens a record that looks whole |
| everything on the key until it has been silent for a timeout | exact, but a NAT port reused every few seconds is partial for ever |
| doubt passes on contact; any SYN starts afresh | the eviction property test found a late SYN-ACK, beside the remainder of its own connection, with a whole but wrong record |
| **doubt passes on contact; a SYN starts afresh beside connections that saw their own start** | see below |

The first two were reasoned, the last two built. Contact means that a doubted connection takes a packet while the other
is open, that a packet fits both without certainty, or that the other begins because the doubted one turned a packet away.

This is not a proof. At first a packet that fitted a new connection with certainty passed no doubt, although with nothing
missing it could have fitted a silent older one better still. 6,000 seeds of random traffic with heavy port reuse, gaps and
evictions found no case. Since [joining](joining-on-evidence.md) finds the second best fit anyway, a likely second fit now
counts as contact too.

Random traffic is a weak test of these rules: five of ten bugs planted in the tracker passed it, all five in the rules for shared keys.
Each now has a test of its own.
