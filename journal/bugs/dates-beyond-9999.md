# Times after the year 9999 could abort a command

`humantime` refuses to format them, and `to_string` or `eprintln!` then panics. The agent and `analyze` clamped their own times, but
`status` and the message about an empty answer did not. The one conversion that the commands share now clamps. No way was found to get
such a time past a capture's reader, which ends in 2106; a sink's folder names or a cluster's state would have to hold it.

Test: `output::tests::any_time_can_be_printed` in `crates/cli`.
