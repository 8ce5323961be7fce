# Upgrading killed clusters of the released versions

## To 0.7.0

    scripts/upgrades.py NEW/crosstap DIR ea96e91/crosstap 0209a84/crosstap 80ce08a3/crosstap

The script says what it does. Each cluster had three nodes and three taps, at 30,000 packets/s for 180 s. All six ran at once on a very busy machine.
The two oldest programs were built without LTO. "Acknowledged" is what the live taps were told had been counted; files are checked against the generator's truth, connection by connection.

| new build, seed | from | feed | committed before the kill | sightings in the sink | acknowledged | records | partial | packets in no report |
|---|---|---|--:|--:|--:|--:|--:|--:|
| before the time types, 81792 | ea96e91 | files | 1,956,253 | 5,344,432 | | 19,377 | 0 | 0 |
| | 0209a84 | files | 1,810,265 | 5,344,432 | | 19,377 | 0 | 0 |
| | 80ce08a3 | files | 1,961,483 | 5,344,432 | | 19,377 | 0 | 0 |
| | ea96e91 | live | not printed | 4,693,144 | 4,693,144 | 18,853 | 14,879 | 1,720,569 |
| | 0209a84 | live | 1,859,645 | 4,688,433 | 4,688,433 | 18,832 | 14,806 | 0 |
| | 80ce08a3 | live | 1,827,075 | 5,138,842 | 5,138,842 | 19,041 | 15,091 | 0 |
| 30701ad6, 92801 | ea96e91 | files | 1,953,856 | 5,530,211 | | 19,379 | 0 | 0 |
| | 0209a84 | files | 1,927,083 | 5,530,211 | | 19,379 | 0 | 0 |
| | 80ce08a3 | files | 2,115,197 | 5,530,211 | | 19,379 | 0 | 0 |
| | ea96e91 | live | 1,845,659 | 4,863,846 | 4,863,846 | 18,716 | 14,670 | 56,548 |
| | 0209a84 | live | 1,822,037 | 4,832,002 | 4,832,002 | 18,637 | 14,666 | 0 |
| | 80ce08a3 | live | 1,855,205 | 5,343,116 | 5,343,116 | 19,043 | 14,970 | 0 |
| ad118af3, 19844 | ea96e91 | files | 1,899,214 | 6,298,853 | | 19,333 | 0 | 0 |
| | 0209a84 | files | 1,840,367 | 6,298,853 | | 19,333 | 0 | 0 |
| | 80ce08a3 | files | 1,899,214 | 6,298,853 | | 19,333 | 0 | 0 |
| | ea96e91 | live | 1,840,367 | 5,518,898 | 5,518,898 | 19,056 | 15,623 | 1,904,423 |
| | 0209a84 | live | 1,851,633 | 5,517,886 | 5,517,886 | 18,743 | 15,285 | 0 |
| | 80ce08a3 | live | 1,861,402 | 6,085,668 | 6,085,668 | 19,097 | 15,614 | 0 |
| cf5fbd9d, 24871 | ea96e91 | files | 1,933,478 | 5,308,181 | | 19,357 | 0 | 0 |
| | 0209a84 | files | 1,996,179 | 5,308,181 | | 19,357 | 0 | 0 |
| | 80ce08a3 | files | 1,981,763 | 5,308,181 | | 19,357 | 0 | 0 |
| | ea96e91 | live | 1,803,934 | 5,133,447 | 5,133,447 | 19,092 | 14,340 | 1,939,674 |
| | 0209a84 | live | 1,811,601 | 4,702,821 | 4,702,821 | 18,841 | 14,069 | 0 |
| | 80ce08a3 | live | 1,803,934 | 5,096,395 | 5,096,395 | 19,019 | 14,267 | 0 |
| 2a164900, 39800 | ea96e91 | files | 1,824,759 | 5,174,433 | | 19,332 | 0 | 0 |
| | 0209a84 | files | 1,960,373 | 5,174,433 | | 19,332 | 0 | 0 |
| | 80ce08a3 | files | 2,191,084 | 5,174,433 | | 19,332 | 0 | 0 |
| | ea96e91 | live | 1,802,754 | 4,525,106 | 4,525,106 | 18,551 | 14,232 | 1,761,556 |
| | 0209a84 | live | 1,822,555 | 4,523,761 | 4,523,761 | 18,546 | 14,162 | 0 |
| | 80ce08a3 | live | 1,837,043 | 4,968,010 | 4,968,010 | 18,991 | 14,560 | 0 |
| 21383582, 68954 | ea96e91 | files | 1,971,958 | 6,087,776 | | 19,365 | 0 | 0 |
| | 0209a84 | files | 1,991,898 | 6,087,776 | | 19,365 | 0 | 0 |
| | 80ce08a3 | files | 2,053,212 | 6,087,776 | | 19,365 | 0 | 0 |
| | ea96e91 | live | 1,842,627 | 5,364,939 | 5,364,939 | 18,818 | 15,381 | 13,872 |
| | 0209a84 | live | 1,845,543 | 5,360,865 | 5,360,865 | 18,799 | 15,352 | 0 |
| | 80ce08a3 | live | 1,817,085 | 5,848,594 | 5,848,594 | 19,027 | 15,658 | 0 |

No acknowledged packet was lost or doubled, and reports have every minute. Most live records are partial, since the taps' start and the full stop are gaps.

The script failed twice while it was written, and was changed each time:
- A first run, from 80ce08a3 alone with seed 95885, resumed the files without `--complete`, which the changelog asks for. Every packet was there, but 887 records were `unwatched`, and 3,286 had a needless
  `after_gap`. That is a [known issue](../docs/known-issues.md). Its live cluster passed.
- With seed 81792 it demanded that reports have all the records' packets, also from ea96e91's live taps. That release summed only whole records, as its upgrade steps say. Its minutes had exactly their 146,348 packets.
  For that release the script now demands only the whole records' packets.

With seed 92801, 0.6.0 and 0.7.0 take 7 real packets for copies, and 0209a84 none. `analyze` does the same without any upgrade.

## To 0.3.0

Three nodes and three taps of ea96e91, and then of 0209a84, ran generated traffic with open connections and, for 0209a84, silent ones. The sink was moved away until
files waited in the outbox, and all nodes were killed. The new nodes were started on the same disks and killed four times, after 0.03 to 3 s, and then left to run.
File taps were killed and resumed. Live taps were stopped, and started again with a gap.

| at b578988 | packets committed before | in the end | records | partial | late |
|---|--:|--:|--:|--:|--:|
| ea96e91, files | 2,218,587 | 5,694,229 | 101,180 | 0 | 0 |
| 0209a84, files | 2,068,594 | 5,602,706 | 116,260 | 0 | 0 |
| ea96e91, live | 1,215,309 | 3,151,216 | 65,401 | 53,712 | 4,868 |
| 0209a84, live | 1,292,083 | 3,567,226 | 71,781 | 59,702 | 1,421 |

The live taps' sightings are exactly those that their agents were told had been counted, and `analyze` reads the old agents' spools. Records are late for the time
that the cluster was down.

In each run the sink's records and sightings equal the cluster's totals, and no record is there twice. `verify` passes, with `--gaps` for the live taps,
and reports have rows on both sides of the upgrade. An old agent and an old `status` are told to install the later release, and an old node stops at the Raft log's version.

An earlier round of the same runs, at 6b528b8, found two bugs: [`verify --gaps` failed sound records](bugs/verify-gaps-false-alarm.md), and
[a node of 0209a84 started on upgraded data](bugs/old-node-on-upgraded-data.md).
