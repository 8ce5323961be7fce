# From the wire to the sink

**The aim was 7 times 0.8.0's packets per CPU-second, and 5 at least. It is missed: the figure is [4.7](#at-full-length).** Plain `bench` was to gain 5%, and lost 9%.

## Problem
`bench` left out capture, which was four fifths of the cost. A veth receives inside its sender's system call, and these kernels do not account for softirqs apart.
So one thread's time holds the sender, the veth and the capture, and [XDP's share](capture-through-xdp.md) is a tenth of that.

## Method
| way to take the rig out | verdict |
|---|---|
| A control run without a capture | Not built. The rig's own cost moves by over 100 ns a frame between runs |
| perf's samples, by symbol | The prototype's way. It needs kernel symbols and a list of functions. It gave 96 ns for the two programs and the clock where the twin gave 125 for all |
| A twin veth that drops, for 9 bursts in 72 | **Wrong by 83 ns, in XDP's favour.** It showed 45 ns where perf showed 98. The twin's buffers were probably still cold |
| **The twin for 16,384 frames in 131,072, the first 2,048 untimed** | `calibrate`, which times a second twin, shows -0.5 to -2.2 ns |
| The twin for every frame | Within 0.8 ns, but it halves the rate that can be offered |

Both paths have one twin, so packet rings get a program that passes every frame. They are not charged for making the skb, as they would be on a card.
Each frame has its own softirq, where a card has 64 in one. Stamps are up to some milliseconds late, so the check allows for that, and lets no gap excuse a record.

The default keeps `bench`'s 14 taps, because fewer would merge its routes, at half the rate, because 0.8.0 then fills 20 cores. A tap of that size pays its fixed costs for a twentieth of a real one's packets.

## Result
Alternating runs on an idle EPYC of 32 cores with Safe RET. The last column is 56ce858a before its last rebase. It lacks the cheaper questions about the interface, which came later.

| ns a packet | 0.8.0 | 3054010a | 0.8.0 again | 56ce858a |
|---|---|---|---|---|
| kernel's capture | 1,830, 1,850, 1,781 | 209, 205, 219 | 1,892, 1,870, 1,683 | 174, 193, 199 |
| agents | 285, 268, 256 | 187, 186, 211 | 302, 279, 241 | 163, 182, 185 |
| nodes | 187, 183, 174 | 195, 184, 221 | 201, 186, 165 | 184, 208, 206 |
| **M packets per CPU-second** | 0.43, 0.43, 0.45 | 1.68, 1.73, 1.52 | 0.42, 0.43, 0.48 | **1.90, 1.69, 1.68** |
| plain `bench`, M; the first two of 30 s | 4.25, 4.54, 4.92 | 4.46, 4.68, 4.17 | 4.58, 4.69, 4.84 | 4.09, 4.19, 3.96 |

One tap of 3 M frames/s gave 1.92 M for 0.27 M, which is 7.0 times, in one run each. There 0.8.0's capture took 3,289 ns, probably since 20 queues share its four rings.

## Roofline
Five times means 470 ns in all, and seven 335.

| part | now | floor | what is between |
|---|--:|--:|---|
| kernel | 190 | about 60, the clock | The two programs take 88, much of it probably Safe RET's returns. A Xeon took 100 to 125 in all |
| agent | 180 | 80, as in plain `bench` | Reading and merging lanes 20. The rest is fixed: netlink, wake-ups, TLS links and first touches |
| nodes | 200 | 160, as in plain `bench` | Fixed costs at half the rate. A worker's [profile is flat](flat-profile.md) |

So five is within reach of small steps, and seven is not without a cheaper analysis.

## Each change
| change | gain by itself | kept |
|---|---|---|
| Rounds of up to 40 ms on a slow tap | The agent's time in the kernel 43 → 23 ns on a busy Xeon | yes |
| No second look at ties with one ring; restamping out of the scan's loop; the queue fetched ahead | 2.5 ns; together 17 → 10 ns | yes |
| Merging by buckets of time | None with two queues: 15 ns for about 11. Fetching ahead came later. Not timed alone with many queues | yes, since its work does not grow with the queues |
| Trains run past a full second, and two loops take vectors | A worker 678 → 641 instructions, on 167ff947 | yes |
| No search for a run that cannot exist | A worker 734 → 725 instructions | yes |
| Writing to all of a new chunk's lines at once | kernel 195, 200 ns for 193, 196 | no |
| Reusing the oldest chunk, not the newest | 186 to 205 ns | no |
| Fetching frames 2 or 4 KiB ahead; rounds of 4,000 frames | none | no |
| Sealing on the tap's own thread up to 1 M packets | agents 187 to 204 ns for 202, 207. Within the noise | no |

The last four are [`cache-trials.patch`](experiments/data-path/cache-trials.patch), on 03466d97 with the merge's prefetches. I had guessed that the kernel waits for lines that the reader's core holds. It does not.
`scripts/same-records.py` finds no difference with and without the two changes to `tcp`, on 22 inputs.

## What the fixes cost
`.ci/count-instructions.py` counts a replay. Between 3054010a and 56ce858a a worker went from 725 to 767 instructions a packet, about 20 of them for counting each vantage's packets. A tap went from 468 to 494 since 6ed69a32.
On 140 files of real TCP, `demo` took 3.9 to 4.0 CPU-seconds for 0.8.0's 2.4 to 2.9, on a busy machine. Its profile puts most of the difference in the clock estimator.

## Larger designs
They were tried on 167ff947, and the patches in [`experiments/data-path`](experiments/data-path) apply there. `lab.patch` is their replay program.

| design | a worker's time | why not |
|---|--:|---|
| Joining a key's lanes, `lane-join.patch` | 0.81 | It loses 25 right answers, 19 of them without IP IDs or timestamps. It was not tried again |
| A byte codec, `2-format-4.patch` | 0.81 to 0.92; `bench` 1.11 times | 7.7 B on the wire for 3.9 |
| Fewer RTT samples, `fewer-samples.patch` | 0.99 | Worse RTTs |
| Certificates for clean keys; analysis every 10 s; no deltas | bounds of 0.80, 0.76, 0.86 | Each is about 1.1 times in `bench`. Only a fifth of a worker's time goes by the packet |

## A second look
Alternating runs of 20 s on the EPYC. The host kept the machine waiting most in the second pair.

| ns a packet | 0.8.0 | de40991e |
|---|---|---|
| kernel's capture | 1,821, 1,889, 1,791 | 174, 188, 171 |
| agents | 327, 312, 284 | 128, 146, 127 |
| nodes | 200, 201, 186 | 199, 239, 204 |
| **M packets per CPU-second** | 0.43, 0.42, 0.44 | **1.98, 1.73, 1.98** |
| plain `bench` of 6142609f, M, side by side | 4.46, 4.51, 4.54 | 4.10, 4.09, 4.15 |

In one run of one tap, the kernel's share was 0.094 of 0.8.0's for plain frames, 0.098 with a tag, 0.112 under MPLS and 0.114 in GTP-U.
A gate that does nothing costs 30 ns there, the clock 60, the length's helper 30 and the copy 35. So half of the kernel's part is its floor.

| change | by itself, in ns | kept |
|---|---|---|
| XDP's usual path in a line, and short frames kept whole | plain 184 → 176; VLAN 190 → 158; MPLS 215 → 189; GTP-U 238 → 196 | yes |
| Waking every 9 ms only to look at the lanes' heads | agents about 180 → 153, on different days | replaced |
| Rounds of 100 ms, which a flood ends | agents 153 → 131 | yes |
| Merging straight from a lane's entries | about 5 by the profile; 127, 127 for 144, 129 | yes |
| A mirror's tunnel read in a line, no search for its sources, no sort | ERSPAN 621 → 435, VXLAN 487 → 374, on different days | yes |
| The watch on both ways gets fields, not a copy of the packet | a tap 483 → 464 instructions | yes |
| [A frame's length by comparisons](experiments/xdp-length-search.patch) | 196 → 203 | no |
| [No helper for short or full frames](experiments/xdp-no-length-helper.patch), on f7af970b | 142 → 140 | no |
| Sealing on the tap's own thread, or on one other | 146 to 152 for 150, 156 | no |

The first patch was made on an unpublished trial of the first row. Both show that added branches cost what the helper does.

## At full length
Alternating runs of 50 s on the EPYC. The host kept the machine waiting for 63 to 147 CPU-seconds in each but the last, which waited for 0.25. So that one's 5.8 times is no fair pair.

| ns a packet | 0.8.0 | 9e3f4fb5 |
|---|---|---|
| kernel's capture | 1,934, 1,880, 1,950 | 179, 179, 145 |
| agents | 313, 301, 313 | 131, 133, 111 |
| nodes | 200, 194, 205 | 208, 212, 166 |
| **M packets per CPU-second** | 0.41, 0.42, 0.40 | **1.91, 1.89, 2.35** |

One tap took 6.19 M frames/s for a minute on 2.56 cores there, with 24 queues: 193 ns in the kernel and 220 in the agent. An earlier build had taken 2.2, on another day. Why is not known.
On a Xeon at a load average of 40, with 12 queues, 6.19 M took 1.35 cores and 6.33 M took 1.43.

## Two surprises
**With 14 taps in VXLAN, every record was partial.** The rig gives all ports one Ethernet address, and the gate knew only eight of the host's IP addresses. So the ninth to the fourteenth port passed every frame up the stack, and their senders fell up to 5.4 s behind.
The first eight mirrors therefore ended about 4 s before the rest, were dark, and marked all 382,110 records. All 51,064,279 frames were counted. `packets` was 0.1% too high, with copies that came seconds late.
The gate now spreads the addresses over 256 tables of eight by a hash. A kernel's hash map would have no bound, but costs a helper's call, and agents would have to agree on who deletes from it.
With that, VXLAN and ERSPAN pass with no sender over 52 ms late, in one run of 12 s each.

**Plain `bench` has two partial records, where 0.8.0 has none.** Both connections have neither IP IDs nor timestamps, and a flight between two taps in series when the capture starts. They are `ambiguous`, and rightly:
both releases count 4,441 and 487 packets for the true 4,437 and 485, with 3 and 2 retransmissions too many. 0.8.0 does not say so.
