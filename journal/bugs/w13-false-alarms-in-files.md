# W13: a missing file and an ERF file that were none

| how it showed | cause | fix |
|---|---|---|
| A complete rotation of a sprayed transfer had a missing file, and partial records. | Any bytes that a direction skipped between two files were evidence. | The skip must be over four times the longest that the direction makes within those files, as was asked of acknowledgements already. |
| A text log in a folder of captures became a broken tap, in 4 of 40 tries. | The digit 0 is ERF's type for padding, and padding was spared the check of its time. | Padding is passed over until two real records can be compared, and a header whose type, flags and lengths are all text is none. |

## Tests
In `crates/analyze`: `gaps::bytes_that_pass_another_tap_…`, which also removes a real file, and `grouping::a_log_beside_the_captures_…`.
