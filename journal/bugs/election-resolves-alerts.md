# A change of leader resolved and repeated alerts

**Found by.** An outside check by a model that wrote none of the code.

**How it showed.** With rules evaluated every 5 or 15 s, killing the leader silenced `CrosstapTapMissing` for about 70 s.

**Cause.** Only the leader exports the cluster's series, so they are absent until its successor is scraped. That ended the alert and restarted its `for`. 14 rules had the fault.

**Fix.** For up to a minute without a leader's series, each of them keeps its pending or firing alerts. `keep_firing_for` was tried first. It makes every alert end a minute late, which three tests refused, and does not keep a pending one.

**Test.** "an alert lasts while no leader is scraped" in `alerts-test.yml`.

**Cost.** One more line in each rule.
