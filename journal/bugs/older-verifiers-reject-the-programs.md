# The packaged tap did not start on Linux 6.1 or 6.12

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With the unit's capabilities, Debian's 6.1 and 6.12 rejected the rings' filter, which both paths need. The agent asked for capabilities that it had. Each try had attached the gate first, which restarts a card's queues.

**Cause.** Without `CAP_PERFMON`, the verifier also follows branches that the processor may guess wrongly. Since 6.17 it puts a barrier where an earlier one rejects the program, and we had tried only a later kernel.
Two helpers' lengths were bounded by branches alone. And the recorder's test for a full chunk bounded a register on one way only, so that an addition to a pointer had two limits.

**Fix.** The lengths are masked, and that test uses a sum that the verifier does not tie to the register. All programs are loaded before any is attached, and an error has the verifier's last line.
Granting `CAP_PERFMON` was the other option. The agent could not have dropped it, since it loads programs again whenever it changes its path.

XDP now runs on Debian's 6.1 too. The recorder then took 600,000 of the verifier's million steps, and 5 s in the guest, since it also followed the impossible way of each test on a port's meaning. With ports that lead straight to their code, it takes 311,000 steps and 0.9 s on 6.1.197, and 291,000 and 1.2 s on 6.12.124. Kernels between them were not tried. One that refuses it gets the rings.

**Test.** `each_path_counts_every_frame_on_linux_6_1` and `…_6_12` boot those kernels under QEMU, whose clock follows the guest's instructions. `a_program_that_is_rejected_gives_the_verifiers_reason`.

**Cost.** Three instructions before a helper's call. CI downloads 60 MB more, and boots for half a minute.
