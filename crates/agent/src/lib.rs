//! Runs a tap agent: sockets and threads around the tap's buffer.
