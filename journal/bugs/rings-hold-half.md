# The rings held under half of the promised frames unless those were plain TCP

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** 246,646 of 600,000 MPLS frames were lost in a pause of 2.3 s.

**Cause.** The default size was reckoned for 134 bytes of each frame. The kernel copies 512 of any other kind.

**Fix.** The default is 640 MiB, which fits the largest. A filter that steps over labels would have left out tunnels and UDP.

**Test.** `the_default_rings_hold_800_000_frames_of_any_kind`.

**Cost.** 384 MiB more of kernel memory for each agent.
