# The packaged tap did not start on Linux 6.1 or 6.12

**Found by** a tester, a model that wrote none of the code.

**How it showed.** With the unit's capabilities, Debian's 6.1 and 6.12 rejected the rings' filter, which both paths need. The agent asked for capabilities that it had. Each try had attached the gate first, which restarts a card's queues.

**Cause.** Without `CAP_PERFMON`, the verifier also follows branches that the processor may guess wrongly. Since 6.17 it puts a barrier where an earlier one rejects the program, and we had tried only a later kernel.
Two helpers' lengths were bounded by branches alone. And the recorder's test for a full chunk bounded a register on one way only, so that an addition to a pointer had two limits.

**Fix.** The lengths are masked, and that test uses a sum that the verifier does not tie to the register. All programs are loaded before any is attached, and an error has the verifier's last line.
Granting `CAP_PERFMON` was the other option. The agent could not have dropped it, since it loads programs again whenever it changes its path.

XDP now runs on Debian's 6.1 too. That took two more changes to the recorder, since the verifier gives up after a million steps:

| The recorder | Steps on 6.1.197 | On 6.12.124 |
|---|--:|--:|
| As above, with one possible CPU | 600,000 | 616,000 |
| Ports lead straight to their code, so that no branch has an outcome that the verifier knows | 311,000 | 291,000 |
| The same with two CPUs, which our first test lacked and the tester's script had | too many | 291,000 |
| It points to its CPU's memory only after the walk, which the verifier had repeated for each such pointer | 444,000 | 348,000 |

That is 1.2 and 1.4 billion of the guest's instructions. Kernels between the two were not tried. One that refuses the recorder gets the rings.

**Test.** `each_path_counts_every_frame_on_linux_6_1` and `…_6_12` boot those kernels under QEMU, whose clock follows the guest's instructions. `a_program_that_is_rejected_gives_the_verifiers_reason`.

**Cost.** Three instructions before a helper's call. CI downloads 60 MB more, and boots for half a minute.
