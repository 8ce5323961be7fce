//! The configuration file and the cluster's credentials.
