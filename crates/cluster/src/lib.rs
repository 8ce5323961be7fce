//! The cluster's logic, free of clocks and I/O.
