# Certificates that expire, and are renewed and revoked

## Problem
Certificates were valid from 1975 to 4096, and nothing could take one back. A tap's replaced key could take the tap again, a leaked
node's or administrator's key meant a new cluster, and the console's host held the administrator's key.

Only the design in bold was built. The other options were rejected by argument, and have no figures.

## What a revocation is
| option | verdict |
|---|---|
| A list of serial numbers, as in a CRL | The operator must still have the old certificate. The only way to replace a key was to delete its file, so the keys that matter most are unknown. |
| The cluster pins each party's one key | Old and new cannot overlap, and whoever has a stolen administrator's key can pin it. |
| A number for each party, below which all are revoked | A stolen key can set it to the maximum, and lock the operator out for good. |
| **The party's newer certificate, which revokes all of its earlier ones** | Only the authority can make one, so whoever has `ca/` can always get back in. Revoking needs no `ca/`, and no key is revoked before it has a replacement. |

A certificate's *generation* orders it. It is the issuing host's time, or one more than the latest that the directory knows if that is more.
It is a URI in the certificate, not the serial number: rcgen gave released certificates a hash of the key there, which has no order.
Those count as generation zero.

## How it spreads
| option | verdict |
|---|---|
| A file that the operator copies | One missed machine of 160 stays open. |
| The replicated state | It needs a leader, and the leader's key may be the stolen one. A node must judge links before it has a state, and taps and commands need a second mechanism. |
| **Every link passes it on** | Lists merge by each party's maximum and prove themselves, so order and sender do not matter. It is all in `net`. |

A list for 147 parties is 105 kB as a file, too much for each handshake. So the ends compare a digest, in messages that add no round trip.
Taps and consoles get only the nodes' part. A command would believe the quickest node, which may be the revoked one, so it also shakes hands with most of five.

The checks against a slip ask the nodes what is in use, so a stolen node could have lied to block its own revocation. Its generation is
therefore taken from the link, the voters from the configuration, and the rest of its answer is ignored.

## Open links at a renewal
| option | verdict |
|---|---|
| Restart each program | A failover for each node. |
| Connect again | Three round trips are 0.9 s at the longest supported distance, and an election starts after 0.4 to 0.8 s. |
| Keep old links open unchecked | The thief's stay open too. |
| **Prove the new key on the open link** | It signs a secret that rustls exports from that session, and which end it is. webpki checks the certificate and the signature. |

An idle link in Raft's pool is not read, so it misses the proof and ends at the revocation. The pool then opens another, as after any failure.

## Expiry and wrong clocks
rustls takes the time from its `TimeProvider` before the peer has said anything, so a host that is years ahead would refuse everyone. The cluster's vote on the time
needs links first. So rustls gets a fixed time at which every certificate is valid, and the expiry is checked after the handshake, against the
host's clock and most other nodes'. Certificates stay valid from 1975, so a clock that is behind refuses nobody.

The caller's clock alone would let it talk its own expiry away, so it counts only where no other node is heard. The price is that expiry errs towards admitting.
The first version counted a node's own clock twice, since a node calls its own address as it starts. The test of an expiry on an open link found that.

## Seen with real processes
One run on loopback, with a development build. 80ce08a3 created and founded the cluster: 5 voters, and 140 taps in 7 agents, each process with its own directory.
This release then ran it under `carrier,pps=100k,established=2000`, live, with a console on `admin.pem`.

| step | outcome |
|---|---|
| `revoke all` before the nodes had their files, also with `--cut-off`; then before the taps had theirs | refused all three times |
| All 147 certificates renewed, installed and revoked, three times | `revoke` took 1.47, 0.57 and 1.07 s. Of 26,788 records none was partial or late. No tap had a gap or lost a link, and there was no election or fence. The console went on |
| A running tap cut off, three times | all five links had ended 0.12, 0.19 and 0.44 s after the command began |
| The leader cut off, three times | all agents had left it after 0.14, 0.08 and 0.07 s, and it was fenced after 1.9 to 2.0 s. It was up 0.4 to 1.7 s after it got its file. Of 57,149 records by then none was partial or late |
| The keys of two running consoles revoked | their next requests were refused by every node |
| All nodes killed, and one's list deleted | the old key stayed out at all five, and that node wrote its list again |

Each frame now also checks for a revocation. `cargo run --release -p crosstap-net --example link`, alternately on a busy machine, shows no cost beyond the noise:

| MB per CPU-second | before | after |
|---|---|---|
| frames of 20 kB | 1,113, 1,418, 1,366 | 1,218, 1,273, 1,369 |
| 750 kB | 2,492, 2,549, 2,343 | 2,030, 2,659, 2,673 |
| 8 MB | 1,823, 1,546, 1,829 | 1,639, 1,941, 1,677 |

## Not done
- The authority and the shard key cannot be replaced.
- Every link carries each new revocation, in both directions between nodes. At 200 nodes and 1,000 taps, `revoke all` would send hundreds of megabytes from each node at once. That was not tried.
