//! Encodes records as Parquet and publishes them to a sink.
