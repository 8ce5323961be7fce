# Each source vouches for its own time

**The problem.** A tap's time counted as whole unless a detector objected. There were two detectors of darkness, one for the link and one for all tunnels, and each of the
feed's three paths called them in its own way. An outside check by a model that wrote none of the code found six ways past them.

**The rule.** Traffic reaches a tap from *sources*: its port, its host, its tunnels, each tunnelled mirror, and each interface of a live pipe. Only a source's own readable frames vouch for it. One that is not busy vouches by
the clock. No batch leaves before every source has vouched for its time or made it a gap. `slice/src/feed/sources.rs` decides this for all paths: the fast ones skip it only for the port's own packets, and
for stretches that it has passed. `TunnelWatch` and the clipping of late gaps are gone.

**What was weighed.** These are reasoned, unless they say otherwise.

| Option | Verdict |
|---|---|
| Never let the host's traffic vouch | A capture of a router's own interface, or of a mirror that the kernel sends to a dummy device, could then never be dark. So the host is a source, for which the port's frames vouch too |
| Watch each pair of ends of VXLAN, GRE or GTP-U | On a mirrored link these are traffic. Any busy pair that fell silent would keep the whole tap dark. They are watched together. Senders of VXLAN, Geneve and GRE are also watched one by one, but only while all lead to one address. Such frames are then parsed by the tap's own thread alone |
| Make every malformed frame a gap | One stranger could mark all records |
| Only ignore malformed frames | The UDP that survives a faulty packet broker would pass for a drained link. So frames without TCP show nothing for 0.3 s after an unreadable one. The first attempt kept that for the whole tap, and the oracle showed that the host's TCP then ended it |
| Hold packets while a source is silent | Three seconds of a full tap take too much memory. Sealed batches are held |

**The oracle** is `crates/protocol/tests/vouching`. It removes or damages a source's frames, for eleven kinds of mirror, five backgrounds and four kinds of input. All that time must be in
lossy batches, and no time further than 0.6 s from it. The same feeds also go through the tracker, with and without a new agent. Every whole record must equal the undamaged feed's in every column, and those from before the fault must stay whole.

**On de92340c** both this oracle and [that of taps' lives](bugs/taps-forgotten-between-runs.md) fail. [The patch](experiments/oracles-on-0.7.0.patch) fits them to that commit, without the new agents and without `replay`'s announcements, which it lacks.
Of 1,746 damaged feeds, 1,536 had a whole record that differs from the undamaged run's: on every kind of mirror, input and fault. A tap is forgotten after three steps. Now none is.

**With no fault**, a lightly optimised build had exactly as many partial records as de92340c in each of the 13 lab scenarios, and none of 54,057 in `demo`. `scripts/takeovers.py` ran once with takeovers and once with the upgrade from 0.7.0,
on a busy machine. Both counted every segment, and none of 42,453 and 30,612 records was partial. That build still spread frames over the rings at random.
