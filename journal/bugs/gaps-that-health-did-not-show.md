# `/health/data` passed while a live tap had one gap after another

**Found by** an independent tester of the operator's tools, and by one of the clients, with a pulled cable on a light link.

**How it showed.** An agent was killed and restarted every 2.5 s. All 609 records were partial, but `/health/data` gave 200 in 75 of 75 polls, and no
alert fired. So it was with frames that the snap length had cut.

**Cause.** Health watched the agents' counters, and taps that are missing. A gap that an agent declares itself is in neither.

**Fix.** It also watches each live tap's committed gaps, from when commits have passed the tap's start. `status` has a new warning and a new field,
`taps_with_new_gaps`, and the new alert `CrosstapTapHasGaps` fires if they go on for 3 minutes.

**A first form** of the alert asked for a tap that was `live` throughout. A tester of the fix showed that one which comes and goes every 30 s then fired nothing.

**Cost.** After any gap of a live tap, the page gives 503 until 10 s after that gap's last commit.

**Tests.** `a_live_taps_gaps_show_but_not_the_time_before_its_start_or_a_recordings` fails when the fix is taken out, and `alerts-test.yml` has the
alert. The testers' scripts now get 503 in every poll, and 200 in every poll without the kills.
