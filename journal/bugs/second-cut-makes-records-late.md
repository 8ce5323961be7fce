# A second cut soon after a first made records late

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** A tap was cut for 18 s, worked for 4 s, and was cut for 20 s. 1,360 of 12,564 records were late, by up to 7 s.

**Cause.** A deadline begins when the tap seals the batch, but a wait began by when the node heard it. After a cut, 18 s of batches are all heard at once.

**Fix.** A wait also begins by the time that the deadline has used.

**Cost.** Within 18 s of a cut, a stall exports records early sooner.

**Test.** `a_second_cut_or_stall_keeps_the_deadline_however_soon_it_follows_a_cut`.
