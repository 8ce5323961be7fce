# Independent check of the promises: 0.7.0 at 44bf654f

Real processes on one machine, up to twelve clusters at once on twelve cores that other work shared. Each run was made once, with a new fault seed.
The taps' histories and the sink were judged by one of two checkers that are not in this repository (H and S), record by record against a fault-free run.

| Run | Faults | Packets acknowledged / exported | Result |
|---|---|---|---|
| H `admin-repeat` | a node paused during `retire-tap`, then `add-tap` | 27,403,393 / the same | ok; applied once; worst delay 18.4 s |
| H `agents-twice` | ten takeovers of one tap, with node kills | 27,047,171 (341,601 more unanswered) / 27,269,020 | ok; 19.5 s |
| H `kill-all` | all five nodes killed | 8,420,640 / the same | ok; 20.4 s; none partial |
| H `swap-disks` | three nodes' disks replaced in turn | 8,420,640 / the same | ok; 19.6 s; none partial |
| H `files-killed` | file agents killed and doubled, with node faults | 12,027,690 exported | ok; equals `analyze`, by `verify --equals` |
| H `nemesis` | 5 minutes of random single faults | 118,448,136 / the same | ok; 22.3 s |
| H `nemesis-wild` | 5 minutes of up to three faults at once | 123,778,688 / the same | ok; 26.2 s; none partial |
| H `admin-faults` | 15 commands (add, drain, retire, set) under faults | 118,448,136 / the same | ok; 20.4 s; all exit with 0 |
| S `chaos` | 17 kills, pauses, cuts, empty and old disks; then nodes and agents restarted in turn | 4,770,159 / the same | ok; 19.8 s |
| S backlog | two site cuts of 17 s; a node killed 1.2 s after the second healed | 2,683,502 / the same | ok; 25.5 s; no packet lost; partial only as `tap_behind` |
| S spool | the same with cuts of 40 s | 3,310,243 / the same; 189,793 refused | ok; 25.5 s. `analyze` read back all 189,793. Sink plus spool equals the truth for each of 33,563 endpoint pairs |
| S upgrade | 0.6.0's nodes and agents killed under load, 0.7.0 started on their disks, then its leader killed | 2,598,736 / the same | **The check failed on P4**: 1 whole record differs (note 1); 19.0 s |
| S in flight 1 | 12 rounds: the leader or another node paused while a second is killed and restarted | 3,338,290 / the same | records ok; 22.1 s; **a paused node died** (note 2) |
| S in flight 2 | 14 such rounds, `commit-interval` 300 ms, `failure-timeout` 4 s | 2,938,912 / the same | records ok; 22.3 s; **a paused node died** (note 2) |
| S in flight 3 | as 1, new seed, 25 rounds | 3,408,630 / the same | ok; 21.3 s; none partial |
| S in flight 4 | as 2, new seed, 23 rounds | 4,149,094 / the same | ok; 22.5 s; none partial |
| S narrow backlog | as backlog, at ten times the load, the cut taps limited to 8 Mbit/s | 33,005,306 / the same | ok; 26.4 s; no packet lost |
| H `cut-two-sites` | two sites cut from each other | 43,022,515 / the same | ok; 19.5 s |
| H `cut-tap-from-site` | taps cut from one site's nodes | 43,022,515 / the same | ok; 19.5 s |
| H `dormant-tight` | little memory, with node faults | 322,480,681 / the same | ok; 20.7 s; 2,230,230 evictions, as counted; 500 of 640 MiB |
| H `sums-outage` | a sink outage, with node faults | 350,761,253 / the same | ok; 503,060 late (worst 67.9 s, excepted by X5), exactly as `status` counts; reports add up |

No run showed a broken promise, and no log holds a panic. Two results needed explaining.

1. The differing record was written by 0.6.0, 13 s before the kill. It has `c2s_spurious_retransmissions` 2, where the fault-free run of 0.7.0 has 1.
   All 5,426 whole records equal a fault-free run of 0.6.0, so the releases' analyses differ and the upgrade is not the cause. Which count is true was not checked.
   Every record after the upgrade was partial, because the run ended within the 126 s of `after_gap`. The 13,392 with only that reason equal the fault-free ones.
2. Both nodes died of a SIGHUP, at the moment when the shell that had launched the runs returned. A stopped `sleep` launched in the same way died likewise.
   Each run then had a node down for a minute. Runs 3 and 4, detached from the shell, make up for the lost rounds.

In `chaos` and the upgrade, 9 and 4 connections lack packets and have only whole records. Each had a later piece, after a silence of over `idle-timeout`, while the agents were being restarted. That is X7.

**Checked:** P1 to P7, P9, P17, P22, P23, P36 (`lost` spools), P37, P38, P41, P43, P44, P50, P51 and P54.

**In part:** P8 and P20 (sites cut, not destroyed); P10; P21; P24; P25; P27; P30 and P32 (no SYN burst); P45; P53 (a sound sink only: 357 reports during faults in the S runs all exit with 0); P63 (from 0.6.0 only).

**Not checked:** all others, among them clocks, security, bad input, slow, full or damaged disks, S3, and scale. Kills kept unsynced writes, so P9 saw no real power cut.
There was no `netem`, so no delay or loss on links. The faults were aimed at commits in flight and at sending in turns, but only the outcome was observed, not their number or order.
