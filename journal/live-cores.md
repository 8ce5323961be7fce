# Several cores for one interface

## Problem
One thread did nine tenths of a live agent's work. By its CPU time it managed 6.5 M packets/s, or 4.4 M SYNs/s, and a 40 Gb/s mirror has 6.25 M before any burst.
The aim was 2.5 times as much on four cores as on one, with the same records. **On a busy machine we measured about twice as much.** [A later change](routing-alone.md) took more off the feed's thread.

## Options

| | for | against |
|---|---|---|
| `PACKET_FANOUT_HASH`, with a feed for each ring | Nothing is shared | An elephant, a GRE tunnel or an ERSPAN session lands in one ring. Darkness, the clock guard and ERSPAN's numbers each need all of a tap's frames. A full ring cannot spill |
| A feed for each thread, which takes turns of time | Even load for any traffic | Each thread opens each direction anew, and the logs must be merged by time. The same three need a serial pass anyway |
| **One feed, with helpers before and behind it** | The same bytes from any number of threads, and no rule is written twice | Finding directions and logging stay on one thread |

Only the last was built. The rings stay spread by receiving CPU, which is for the kernel's sake.

**Roofline.** On one core a packet of a full tap took 16 ns to parse, 23 to find and log, and 25 to seal. Reading and merging the rings adds 20 to 30.
With 3 ns to copy, the feed's thread keeps 26 ns. So the limit is 2.5 times behind the interface, and about 3.4 on it, if threads do not slow each other.

## The design
- **Sealing threads** start when a large step closes, and end with it. They also join its parts, which took a quarter of the feed thread's profile in a SYN flood.
- **The next round is read during this one.** A round owns its list of frames, and the kernel gets its blocks back once it is dropped.
- **The crew parses pieces of 1,024 frames.** The feed's thread takes any piece that nobody has begun, so it does not wait for a helper that gets no core.
- Rounds of under 16,384 frames get no help, and steps of under 100,000 packets no thread. Recordings and generated taps start none.

## What we tried

| | result |
|---|---|
| The feed's usual loop, copying each frame's parsed packet | 12 to 13 ns a frame on the feed's thread, nearly as much as parsing. It ran about 100 instructions, so prefetching did not help |
| **Stretches**, whose checks the helper sums up, taken whole or not at all | 3 ns |
| Reading a backlog in short rounds, into one sorted list | Quadratic: a slow ring runs far ahead, and its frames were merged again in every round. Half of all time |
| **A queue for each ring**, merged only when due | 5% |
| Rounds of 10 ms of a backlog | Below 1.6 M frames/s they were too small to get help. They are now 128 blocks of each ring |
| Holding back a ring that is 100 ms ahead, as after a spill | 157 and 132 ns a frame in all, against 190 and 147. It came after the runs below |
| Fetching two lines of each frame ahead | VXLAN's parsing took 150 ns on a crowded machine, and 55 with all its headers fetched |

## Measured
The machine was a virtual Zen 5 of 32 hardware threads, with a load average of 13 to 50 on the others and 1.8% steal. Which threads share a core is hidden, and
one thread's own rate varied twofold. `experiments/live-cores/all.sh` repeats the runs on the interface and behind it.

**On an interface**, `drain_rings.py` sends to a veth pair, stops the real agent, fills 4 GiB of rings with 14 M frames, and times the agent until it is idle.
Our senders reached only 1.3 M frames/s, so this is the rate at which a backlog goes, and not a sustained one. No node ran, so TLS is not in it.
A few hundred frames of each run were lost while the agent stood, and their batches were lossy. The single-threaded agent lost some too.
**Behind it**, the `crew_speed` example plays frames from memory into batches without a pause.

| M packets/s | one core | four | ratio |
|---|---|---|--:|
| veth, carrier traffic | 4.3, 8.6, 5.5 | 13.2, 11.7, 9.8 | 2.1 |
| veth, lone SYNs | 3.3 | 6.5 | 2.0 |
| behind, a full tap | 12.1 | 25.1 | 2.1 |
| behind, lone SYNs | 4.7 | 11.4 | 2.4 |
| behind, one elephant | 19.9 | 21.2 | 1.1 |

An earlier series gave 0.9 to 2.0, with a load average of 90 to 400, cores that were not reserved, and the rounds of 10 ms.
On two cores the full tap went from 14.0, 13.1 and 17.6 to 20.4, 21.7 and 30.3. Help costs CPU while it lasts: 97 ns a packet for 82 behind the interface.
At 20,000 frames/s the agent took 3.8, 3.5 and 3.7 µs a frame, against 3.8, 3.3 and 3.0 before these changes and the new codec. No helper runs there.

A live pipe took 12.8 and 7.5 M frames/s on four cores, against 4.2 and 5.0 at 80ce08a3. Its reading in bursts and the new codec are part of that.
The sealing thread alone gave 9.1 on two cores for 6.1 on one.

## What does not scale
- **An elephant's shard** is sealed by one thread. It no longer stops the capture meanwhile, and 20 M packets/s is four times a 40 Gb/s connection.
- **ERSPAN** is parsed and put in order on the feed's thread, which was about half of its profile. So are GRE and segments that offload has merged.
- **A tap with named tunnels and plain UDP** parses stretches with such UDP again, since the tunnels' darkness needs those frames.

The next step would be to hash a SYN's key in the helpers: opening directions is the largest part of the feed's thread in a flood.

## On an idle machine

In three runs at c5272db7, four cores took 18.1 to 20.5 M packets/s from the veth pair, and 28.1 to 30.0 behind it. Four cores took 4.8, 2.9 and 2.3 times what one took on the veth pair, and 1.8 to 2.0 times behind it.
The slowest run on one core lost 3,112 frames, in batches that were marked. Lone SYNs on one core did not end within the 15 s allowed.

## After the codec got faster

One core had gained more than four, and the ratio on the veth pair was 1.5 to 2.9. The senders and the kernel's copy are not in that figure, since the rings are filled first.
A profile of four cores, which took 20.1 M packets/s, gave these nanoseconds for each packet:

| stage | threads | ns |
|---|---|--:|
| walking the rings' headers, and merging | one helper | 18, and 9 |
| parsing | all helpers | 26 |
| the kernel's clearing of new pages, for those two | | 9 |
| finding directions and logging | the feed's | 30 |
| sealing, and clearing new pages for it | three | 30, and 15 |

So two serial stages were about equally slow. Each change was timed alternately with its parent, on four cores, in M packets/s. The load average was 5 to 71.

| change | where | before | after | |
|---|---|---|---|---|
| Sealing threads keep their memory | behind | 26.0, 37.3, 36.8, 29.3 | 39.8, 39.1, 31.7, 34.8 | Kept, since their clearing fell to under 5 ns in the profile. The rates are within the noise |
| | veth | 24.1, 18.9 | 18.8, 20.6 | |
| Sealing threads at nice 10, so that they yield to the feed's | behind | 39.8, 39.1, 31.7, 34.8 | 36.6, 41.1, 30.3, 26.8 | No gain. It was set from outside, and not built |
| **Helpers walk the rings side by side** | veth | 17.4, 20.8, 19.0 | 25.2, 26.2, 20.6 | Kept |

On the veth pair one core took 8.6 and 7.9 before both changes, and 7.8, 9.0 and 9.7 between them.
With both, four pairs gave 1.9, 2.8, 2.8 and 2.4 times, so the aim is met in half of them. Behind the interface three pairs gave 2.0, 1.3 and 2.7, which misses it.
There the feed's thread never rests, and needs 23 ns at best of the 48 or more that one core takes. Going further means dividing the directions and logs among threads, which [we tried later](routing-alone.md).

## Frames lost in rings that have room

We had blamed the frame that [closes a ring's last block](last-rows.md#frames-that-spill-from-a-full-ring). That explains one frame for each ring, but not hundreds.
[`fanout.py`](experiments/live-cores/fanout.py) fills four rings that nobody reads, with no agent at all. They hold 1.38 M frames. Each cell has three runs.

| the kernel's fanout | lost: one sender, 58% full | eight senders, 65% full | eight, 83% full | M frames/s of eight, 58% full |
|---|---|---|---|---|
| by CPU (the product's) | 3, 1, 1 | none | 21, 14, 15 | 2.7, 2.8, 2.8 |
| by the flow's hash | none | none | 17, 34, 24 | 2.3, 2.4, 2.2 |
| at random | none | none | 33, 23, 22 | 2.4, 2.6, 2.4 |
| one ring after another | none | none | 20,235, 17,850, 19,309 | 1.3, 1.4, 1.2 |

The likely cause is in the kernel's `__packet_rcv_has_room`. Once a ring is three quarters full, it looks at the current block without the ring's lock.
If another CPU is just handing that block over, the ring seems full. We read this in the source, and did not trace it.

No fanout cures that. Hash and random cure the single frame, but slow the receiving cores by 7 to 21% all the time. Random could also swap a flow's frames of equal timestamps.
So the fanout stays, and the manual counts only three quarters of the rings. `TPACKET_V2` has no blocks, but its fixed slots would hold under half as many frames. It was not tried.

### The cure

The same script later tried the rest, on four cores of a busy machine with 2% steal. Each cell has three runs.

| rings | lost: one sender, 58% full | four senders, 83% full | M frames/s of four |
|---|---|---|---|
| by CPU | 1, 1, 1 | 0, 5, 3 | 2.4, 1.6, 1.7 |
| **by the flow's hash** | none | 13, 9, 7 | 1.9, 1.1, 1.1 |
| at random | none | 7, 13, 6 | 2.0, 1.2, 1.3 |
| at random, without spilling | none | 12, 11, 8 | 1.6, 1.2, 1.7 |
| in turn, without spilling | none | 0, 2, 1 | 1.4, 1.4, 1.2 |
| one ring | none | 19, 21, 27 | 1.3, 1.2, 1.3 |
| `TPACKET_V2`, by CPU, with slots of 208 bytes | none | none | 1.5, 1.4, 1.4 |

One ring loses frames too, so the fanout is not the second cause. The last quarter of a ring of version 3 is simply no room. The fault that remains is that one ring can get there while the others are empty.
By the flow's hash they all get there together, unless one flow is very large. That is the product's fanout now.

Version 2 lost nothing. But the product's slots would need 608 bytes, so 640 MiB would hold at most 1.1 M frames, against about 2.2 M of plain TCP in three quarters of version 3. A pause would lose frames sooner.

At random they fill evenly under any traffic, and we tried that in the product. But [it shuffled a flow's frames](bugs/rings-dropped-frames-with-room.md#the-first-fix-reordered-frames), which is worse than a marked loss.

The product [has version 2 now](bugs/rings-dropped-frames-with-room.md#one-large-flow), still by the flow's hash.
