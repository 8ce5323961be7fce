# W18: the console said wrong things

**How it showed.** In a browser, Health said "Ready, 3 of 3" four minutes after all nodes had died, and was blank while the sink was
unreadable. Filters in the address were ignored or turned round. A search that was cut off said that nothing matched, 99.96% read 100%,
and an unknown clock error read 0.

**Causes and fixes.**

| cause | fix |
|---|---|
| A view with a `to` was never drawn again | every view but the search is, each 10 s |
| A request that hung left the old page | after 3 s without an answer a banner gives the time of what is shown |
| A range ends with the sink's latest minute, however old | a card says how old, from two minutes on |
| Every view began by asking the sink | Health asks the cluster and the sink apart, and shows either alone |
| Health had its own idea of alarms | it prints the `warnings` of `status --json` |
| Views picked what they knew from the address | each lists its filters, and the rest is named under "Not applied". Tabs keep the tap |
| Any value turned a flag on | only `on`, `true`, `yes`, `1` or none; another is an error |
| The heat map took a pair that it had not fetched for 0 | it says that it did not look |
| An empty answer was always "none" | it is "unknown" after a time limit or a damaged file |
| A view that was left could still draw | drawing checks the view's own abort signal |
| Pin took the range as shown | it leaves out the two minutes that live taps are still filling |

**What could not be made equal.** A pair's or link's row counts by what was known when it was booked, and a record has only the end
of its story: its final path, and one worst link. No filter on records can select exactly what the row counted, so the search says how
the two differ.

**Tests.** `doubts::*` and `period::tests` in `crates/console`. The banner has no test, since Chromium's virtual clock stands still
while a request is open.
