# A comparison lost a flood's figures, and rows by hour shortened a gap

**Found by** an outside check, by a model that wrote none of the code.

**How it showed.** With `--by prefix --compare`, 6 of 6 rows lacked one period's count after one /24 of a flooded /20 was hit harder. Rows by hour said that a gap from 00:21 to 05:40 ended at 00:23 and began at 04:40.

**Cause.** Each period joined its prefixes by itself, and rows were matched by name. A row of time took its gaps from its own minutes, but a silent gap is written only at its ends.

**Fix.** The earlier period is summed within the present one's rows. A row of time cuts its part out of the whole range's gaps.

**Tests.** `a_flood_that_has_changed_its_shape_is_compared_prefix_by_prefix`, `rows_by_hour_have_their_own_part_of_a_gap_of_hours_without_traffic`.
