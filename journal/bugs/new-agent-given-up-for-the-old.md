# A new agent was given up for its predecessor's death

**Found by** the simulator, seed 1844236.

**How it showed.** A tap was given up 3 s after it had registered, and its packets were refused.

**Cause.** The node was cut off before the new agent's first heartbeat, and still knew that the tap had hung up.

**Fix.** A new incarnation clears that.

**Test.** `no_tap_is_given_up_just_after_it_has_registered`, which was an expected failure.

**Cost.** An agent that dies between registering and its first heartbeat is waited for until `max-lag`.
