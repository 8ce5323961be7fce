//! A replicated state machine on Raft, safe against old and empty disks.
