//! Runs a node: sockets, disks and threads around the cluster logic.
