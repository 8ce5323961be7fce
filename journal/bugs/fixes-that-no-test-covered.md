# Eleven lines of fixes could be switched off, and no test failed

**Found by** an independent tester of the fixes, who switched their key lines off.

**Cause.** The logic was tested, and the line that calls it was not.

**Fix.** Each has a test now: in `node/tests.rs` and `controller/tests.rs` of `crates/cluster`, `narrow.rs` of `crates/consensus`, `admin.rs` and `free_space.rs` of `crates/node`, `agent.rs`, and the tests of `retire-tap`, `drain-node` and a site's name. All but the agent's were seen to fail with their lines off.

**Failed attempts.** The first test of the site's name passed with its line off, as the older one does: probably an earlier minute still listed the site. A live agent could not be made to have every packet refused without a race, so its rule is tested as a function. So is the wait for a retired leader's successor.
