# The checks and figures of 0.9.0

## The checks

All ran on 33f59ef3, on one busy machine of 32 cores, unless noted. The only later change to the programs is b057f9a0, the retry of a sweep. Models ran them.

| Check | Result |
|---|---|
| [The promises](promise-check-of-0.9.0.md#the-release-candidate), independently | 35 of 42 histories passed. None of 274 M acknowledged packets was lost or doubled |
| The fault test, 14 scenarios at a time | **137 of 138.** `shipper-killed` waited in vain for expired files to go. The new leader swept 2 s after its predecessor's restart, before that had announced its periods, and then waited ten minutes. b057f9a0 tries again at the next turn, and passes the three shippers' scenarios. Whether they met that race again is not known |
| 1,250 new seeds of each of the eight families, from 843,000 on in each | **9,994 of 10,000**; see below |
| Seeds 8,810,000 on, which by mistake are all of the eighth family | 10,000 of 10,000 |
| The four large models of the boot rule, whose crate has not changed since 6678324b | All pass, in 319 s |
| The reproductions of earlier bugs | 187 of 201. Twelve of the failures are outdated scripts, whose adapted copies are among those that pass. Two are known issues: slow reads in a failover, and four of five voters |
| The scripted cases | 301 of 301 |
| [The accuracy gate](gate-against-0.8.0.md), seed 9991, to which the late mirror's cure was tuned | **7 of 361 cells fail** |
| `scripts/upgrades.py` from ea96e91, 0209a84, 80ce08a3, de92340c and 167ff947 | All ten clusters pass |
| [A live upgrade by the manual](reading-the-manual.md), twice, to 02860f61 and 77266b0b | The sightings equal the kernel's counts, and no record became partial |
| `demo` from the .deb under systemd, and after `cargo install --git`, outside the checkout, with b057f9a0 | Both pass |

| Seed | Violation | What is known |
|---|---|---|
| 843033 | A minute has 13 `lost_between_taps`, not 11 | A node's death and a very late tap. Not traced |
| 843160 | A key has 2 sightings, not 3 | All nodes lost power, and a stalled agent was replaced. It passes without the demand that disks deliver, so the slice was never acknowledged. The record is `tap_gap` |
| 843189 | A partial record is not among the reference's | Only its `ending` differs, `idle` for `end_of_feed`, as a tap stalls over the feeds' end. It may be the checker's fault, and has no test |
| 1844236 | A tap is given up without need | Not traced |
| 4843144 | A packet is in the wrong one of two connections | Not traced |
| 6843791 | A record is `tap_behind` without need | Not traced. The known issues have that kind |

The first four also fail on a build of about an hour before, and no earlier one was tried.

Two whole test runs came before the checks. At e7522f16 four tests failed. `analyze` left its minutes without roll-ups, a console test expected a refusal that had gone, and [a tap was blamed for narrow links](counting-late.md#who-is-blamed-for-narrow-links).
In the fourth, one of a SYN burst's two survivors had all shards, at a load average of 140; that was not traced. At a44d5efa one test failed, [for a null round trip](known-bugs.md#seen-once-or-suspected).

CI passed on 9032ccd5. On 4658554c it ran at a low priority beside that run, and `takeovers_on_a_busy_port_count_every_frame_once_and_leave_no_partial_record_through_xdp` failed: an old agent had spooled packets. The test kept no log.
Twelve such tests at a time on eight cores passed 24 of 24 times. With fourteen on two cores, 12 of 42 failed, two of them in that way. In one the old agent was replaced with a batch unanswered, and in the other a starved agent took its clock for 4 s off.
Of the other ten, one had a late packet, and nine could not send their frames. Nothing was mended, and the test is unchanged.

## Speed, bytes and memory

An otherwise idle virtual Zen 3 of 32 cores ran each pair of builds in turn, three times, with every answer checked. `bench --wire` ran both on the new build's rig, by `--program`. The baseline has no live agent that the rig could run.
The host kept the machine waiting for 1 to 16 CPU-seconds in each run of two minutes.

| | 0.8.0, 167ff947 | 33f59ef3 | Ratio of medians |
|---|---|---|--:|
| `bench --wire`, M packets per CPU-second | 0.437, 0.431, 0.433 | 2.11, 1.91, 2.10 | **4.86** |
| the kernel's capture, ns a packet | 1,810, 1,837, 1,826 | 159, 179, 161 | 0.09 |
| agents | 278, 282, 279 | 118, 128, 120 | 0.43 |
| nodes | 184, 186, 186 | 190, 211, 188 | 1.02 |
| `bench`, M packets per CPU-second | 5.04, 4.87, 4.58 | 4.70, 4.14, 4.27 | **0.88** |
| wire bytes a packet | 3.93 | 3.95 | 1.01 |
| commit bytes a packet | 1.62 | 1.88 | 1.16 |
| bytes a connection, in tables | 270 | 329 | 1.22 |
| resident | 450, 467, 446 | 588, 552, 584 | 1.30 |

The goal was seven times from the wire, and is missed. The kernel, the agents and the nodes now take 34, 25 and 40%. Without a capture this release is slower than the last.

On another such machine, whose host took under 1 CPU-second a run:

| `bench` | The baseline, f8d0d2a | a44d5efa | Ratio of medians |
|---|---|---|--:|
| M packets per CPU-second | 2.80, 2.74, 2.81 | 4.06, 4.32, 4.22 | 1.51 |
| wire bytes a packet | 11.14 | 3.95 | 0.35 |
| commit bytes a packet | 2.90 | 1.88 | 0.65 |
| bytes a connection, in tables | 218 | 329, 326, 329 | 1.51 |
| resident | 463, 468, 472 | 567, 556, 544 | 1.19 |

## Other traffic, files and memory, beside 0.8.0

[`all.sh`](experiments/figures/all.sh) ran with seed 70417 on an otherwise idle virtual Zen 3 of 32 cores, for 167ff947 and 26c0cd2b in turn. The host kept the machine waiting for 3 to 29 CPU-seconds in each run of two minutes.

| | 0.8.0 | 26c0cd2b | Ratio of medians |
|---|---|---|--:|
| `bench`, M packets per CPU-second: `elephant` | 8.11, 7.92, 7.97 | 7.86, 7.51, 7.27 | 0.94 |
| one tap of 6.25 M packets/s | 5.15, 4.83, 4.96 | 4.69, 4.90, 4.90 | 0.99 |
| 60 packets a connection | 3.30, 3.52, 3.61 | 3.10, 3.24, 3.15 | 0.89 |
| 10 packets a connection | 1.59, 1.74, 1.79 | 1.47, 1.55, 1.56 | 0.89 |
| `nat` | 1.31, 1.25, 1.31 | 0.95, 0.99, 0.96 | **0.73** |
| `lone-syns` | 0.63, 0.71, 0.75 | 0.66, 0.71, 0.72 | 1.00 |
| an agent from memory, M packets/s: one core | 10.1, 12.0, 14.2 | 12.2, 13.9, 11.3 | 1.02 |
| four cores | 26.4, 34.2, 36.7 | 31.9, 32.5, 34.8 | 0.95 |
| lone SYNs, one core | 3.9, 3.8, 5.2 | 3.7, 3.9, 4.3 | 1.00 |
| four cores | 11.9, 12.4, 12.4 | 11.2, 11.8, 11.9 | 0.95 |
| `analyze --threads 1`, M packets per CPU-second: 100 packets a connection (Argus 0.91) | 3.70, 3.83, 4.15 | 3.78, 3.46, 3.81 | 0.99 |
| 10, with 100,000 open (Argus 0.40) | 1.38, 1.68, 1.44 | 1.43, 1.54, 1.59 | 1.07 |
| 10, with 300,000 open (Argus 0.32) | 1.27, 1.41, 1.35 | 1.15, 1.23, 1.23 | 0.91 |
| 140 `whole` files, CPU-seconds: `analyze` | 1.05, 1.04, 0.99 | 1.47, 1.45, 1.48 | **1.41** |
| `demo` | 3.37, 3.09, 2.95 | 3.80, 3.50, 3.68 | 1.19 |
| 140 `small` files: `analyze` | 2.32, 2.01, 1.97 | 1.96, 1.77, 1.68 | 0.88 |
| `demo` | 4.41, 4.42, 4.46 | 4.47, 4.19, 4.34 | 0.98 |
| tables of 2.2 M slow connections, MiB | 966, 963, 966 | 1,400 in each, to two digits | **1.48** |
| `connections --address`, median ms | 73, 74, 65 | 68, 54, 60 | 0.82 |
| the worst | 1,333, 1,499, 1,462 | 2,485, 2,737, 2,709 | **1.85** |
| `connections --link`, median ms | 560, 588, 616 | 1,339, 1,297, 1,360 | **2.28** |
| resident bytes: a lone SYN; in IPv6; answered; retried | 36; 65; 65; 69 | 36; 65; 75; 73 | |

**The worst gaps are at connections that several taps see.** The [ledger](identity.md) opens at a handshake or a join, and a short or slow connection never gets past it.
In the run with slow connections, 78% of the directions with vantages had one open, of about 770 bytes, and a profile of `nat` puts the excess in the general path, to which a ledger sends every packet.
Giving its lanes and layers no spare room took the heap from 332 to 295 bytes a connection there, and from 292 to 277 in `full`, by the `cost` example. The manual's 620 bytes are the 660 above less that saving, and were not measured on a node. To close a ledger sooner would change counts, and was not tried.

The `whole` files are read a second time, to their ends, for the [clocks](one-clock-estimator.md): 818 files were opened for 700, and the samples of the clocks' sieve tripled.
