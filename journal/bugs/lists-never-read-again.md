# A node kept its old prefix list for good

**Found by** a tester, a model that wrote none of the code.

**How it showed.** A new list was unreadable on one node until a `chmod`, or came by switching a link to the configuration's directory. 1,230 of 3,683 connections were then reported in the old group.

**Cause.** A list counted as read before it was, and only its length and time of modification were watched. The directory's links were resolved once, at the start.

**Fix.** A read that the system failed is tried again. A file is known by its inode and time of change. Lists and credentials are watched under the path that was given, while the sink and the data stay where they were.
Another tester showed that a path with `..` then broke once the starting folder was gone, so it is resolved up to its last `..`.

**Tests.** `a_list_that_cannot_be_read_is_tried_again`, `lists_and_credentials_follow_a_link_that_is_switched_and_the_sink_stays`.
