//! Reads frames from capture files, pipes and network interfaces.
