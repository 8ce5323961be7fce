# The new only voter waited for the retired one

Found by an independent tester of the operator's tools.

## How it showed
The old leader was switched off as soon as `retire-node` returned, and the remaining voter restarted within a second. It then waited for
ever, with "no answer from n1".

## Cause
`retire-node` answered once the group lacked the old leader, before another had succeeded it. The [boot rule](../boot-rule.md) needs the
answer of the latest leader, voter or not.

## Fix
`retire-node` also waits until another node leads, and a retired leader runs until it has seen a successor. The boot rule is unchanged:
its model has fixed voters, so it could not show a looser rule to be safe.

## Cost
Retiring the leader takes an election longer. If the old leader dies for good before `retire-node` has answered, and the new one restarts
before its election, `--force-vote` is still needed.

## Tests
`a_leader_that_has_left_the_group_is_released_only_once_it_is_succeeded` in `boot/rule.rs`, and
`voters::the_last_voter_starts_alone_as_soon_as_the_leader_is_retired` in `crates/cli`.
