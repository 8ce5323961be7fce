# A review of the changes since 0.6.0

A model that wrote none of this code read the changes since 80ce08a3. No person has reviewed them. It worked mostly by reading, and ran only the tests that it names or changed.

## Three known issues that are no bugs

| Test | Verdict | What is left |
|---|---|---|
| `early_records_that_prove_to_be_one_…` | Agreed. Both records are due before the joining packet comes, and an exported record cannot change. It now also asserts that both are `ambiguous` | Reports count one connection, but the joined records have two rows |
| `a_tap_that_is_paused_while_it_judges_a_silence_…` | Agreed. The watermark is `max-lag` behind, and the packets are refused, spooled and a gap. It now also asserts that the gap names the tap | A pause that begins in a silence has less than `max-lag`, as the manual says |
| `a_recording_that_follows_on_…` | Agreed as it stood. Exactly the packets of the finished batch are refused and spooled, and the agent fails | |

## Tests and checks that changed

Every removed test was matched with a successor or with code that is gone, and the changes to the four checking tools were read. These were weaker than their promises:

| Test | Weakness | Now |
|---|---|---|
| Four tests of wrong clocks | They passed over any marked record, though reports use those that are only `unwatched` | No usable record may be stretched |
| `the_clocks_of_long_pipes_are_compared_…` | The captures' edges satisfied it | Likewise |
| `reuse_so_fast_that_…` | It had lost its count of records | 65 records, for 65 connections and for 300 |
| The floods | None had a real connection go on after the flood | `what_a_connection_sends_after_a_flood_…` |
| Two planted bugs | Their edits had stopped applying by 0.6.0 | They apply. One is caught in 36 of 100 seeds. "One node may give up a tap" is caught by three unit tests but by none of 300 seeds, so `planted-bugs.sh` failed. A node is fenced long before it votes, so a scenario with a `failure-timeout` over `max-lag` now catches it |

The stricter tests pass with no change to the product. Four loosenings stand:
- The accuracy gate does not limit the records that are left out as `unwatched`. With `--complete` there are none.
- A D-SACK for a retransmission from before an upgrade no longer makes it spurious, since older state has no runs.
- Near a wait, a few connections may [change places](looser-checks.md) between `symmetric` and `asymmetric`.
- After `abandon`, the fault test takes a refused slice of any age for counted, but only if it was unanswered at the loss and is in a `doubtful` spool.

The guessing that the new rules replace is gone, not moved: the census of captures, the clocks' second look, the pipe's clock, the votes on rotations, the collector's address,
the file of tenures, the sink's reviews and the calls to holders.

## The riskiest logic

No lost data or wrong whole record was found in the replay of old commands, in publishing across `move-sink`, in the tenures or in the handling of floods.

**Fixed.** An only voter did not start if its file's sink had been changed before `admin move-sink`, and that command needs it to run. It now reads the marks at its log's sink if its file's
lacks its own. `the_only_voter_starts_with_a_file_that_is_ahead_…` failed before. The price: an old disk from before a move passes while the new sink is away, if the old one is still there and the file names no later voter.

**Reworded.** If the voter of two nodes comes back on an old disk, the other stops. It advised discarding its log, which loses commits, and now advises copying that to the voter. The voter has since been made to [wait for it](seats-in-the-log.md).

**Open, by reading.**
- A real connection of over 100,000 sightings a second that passes a bound counts as a flood. It was partial already, but its counts become null, its end is not seen, and each pause of 250 ms begins another marked record.
- A key's rate is averaged from its oldest open connection's start. So a storm of repeats within an old connection is analysed in full for long, and only the wait for a large batch keeps its node from being fenced.
