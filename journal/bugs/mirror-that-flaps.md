# A mirror that flapped and then went dark had no gap

**Found by** an independent tester of the clients and connectors.

**How it showed.** A busy mirror dropped out for 0.5 s, was back for 2 s, and was then dark for a minute. 19,377 of 45,000 records were whole and wrong.

**Cause.** Any pause over 0.3 s meant that the tap was not busy for 3 s. So did darkness, for 1 s.

**Fix.** A busy tap's silence is a dropout if it is ten times the longest pause, and TCP goes on after it. The tap then stays busy for 3 s, and is steady again after 1 s.
Only steady traffic earns those 3 s anew. Otherwise a link that is polled twice a second would be busy for good.

**Cost.** A busy link that pauses once, and then really falls silent with connections in mid-flight, now has a gap. It had one without the pause too. In 5.3 M generated packets of `nat` and `silences` no tap went dark, before or after.

**What stays.** A dropout under 1 s is itself no gap. A mirror that for over 3 s is never up for a whole second passes for traffic in bursts.

**Tests.** `darkness::tests::a_mirror_that_flaps_…` in `crates/slice` failed on the old code. `a_busy_tap_that_goes_over_to_bursts_…` is its control.
Two older tests used this very flap as their example of bursts. Their traffic now has a pause of 0.1 s first, so that the longer one is in character.
